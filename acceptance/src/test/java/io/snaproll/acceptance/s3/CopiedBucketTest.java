package io.snaproll.acceptance.s3;

import io.snaproll.acceptance.fault.CopiedLakeContract;
import io.snaproll.acceptance.harness.IndependentNodes.LakeLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;

/** Each process reaches one of two MinIO servers through an endpoint of its own. */
class CopiedBucketTest extends CopiedLakeContract {
  @AutoClose private final MinioProcess original = new MinioProcess();
  @AutoClose private final MinioProcess copy = new MinioProcess();
  private final Map<String, SwitchableEndpoint> endpointsByName = new HashMap<>();

  @AfterEach
  void closeEndpoints() throws IOException {
    for (SwitchableEndpoint endpoint : endpointsByName.values()) {
      endpoint.close();
    }
  }

  @Override
  protected Path getVolume(Store store) {
    return getServer(store).getBucketDirectory();
  }

  @Override
  protected LakeLocation pointLocation(String name, Store store) throws IOException {
    if (!endpointsByName.containsKey(name)) {
      endpointsByName.put(name, new SwitchableEndpoint());
    }
    SwitchableEndpoint endpoint = endpointsByName.get(name);
    endpoint.switchTarget(getServer(store).getPort());
    List<String> javaOptions = new ArrayList<>(original.getJavaOptions());
    javaOptions.add("-Daws.endpointUrl=http://127.0.0.1:" + endpoint.getPort());
    return new LakeLocation("s3://" + MinioProcess.BUCKET + "/lake", javaOptions);
  }

  private MinioProcess getServer(Store store) {
    return store == Store.ORIGINAL ? original : copy;
  }
}
