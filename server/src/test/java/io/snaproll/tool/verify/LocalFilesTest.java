package io.snaproll.tool.verify;

import static io.snaproll.store.StoredChecksums.computeChecksum;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFilesTest {
  @Test
  void twoRecomputesInOneWorkspaceShareAnObjectOfS3(@TempDir Path lake, @TempDir Path workspace)
      throws IOException {
    byte[] content = {1, 2, 3};
    Files.write(Files.createDirectory(lake.resolve("data")).resolve("1"), content);
    ObjectStore objects = DirectoryStore.open(lake);
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.getName().equals("locate")
                    ? "s3://bucket/" + arguments[0]
                    : method.invoke(objects, arguments));
    int checksum = requireNonNull(computeChecksum(objects, "data/1"));
    List<EventSource> sources =
        List.of(
            new EventSource(
                "data/1",
                0,
                content.length,
                checksum,
                checksum,
                false,
                1,
                1,
                false,
                Map.of(),
                1,
                1,
                List.of()));

    List<EventSource> copies = new LocalFiles(store, workspace).prepareFiles(sources);
    LocalFiles second = new LocalFiles(store, workspace);
    assertThat(second.prepareFiles(sources)).isEqualTo(copies);
    second.deleteDownloads();

    assertThat(Path.of(copies.getFirst().path())).hasBinaryContent(content);
  }
}
