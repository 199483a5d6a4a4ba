package io.snaproll.acceptance.fault;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.snaproll.acceptance.harness.IndependentNodes.LakeLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;

/** Each process reaches a lake directory through a symbolic link of its own. */
@Order(3)
class CopiedDirectoryTest extends CopiedLakeContract {
  @Override
  protected Path getVolume(Store store) {
    return directory.resolve(store.name());
  }

  @Override
  protected LakeLocation pointLocation(String name, Store store) throws IOException {
    Path link = directory.resolve(name + "-lake");
    Path target = Files.createDirectories(getVolume(store));
    Files.move(Files.createSymbolicLink(directory.resolve("new-link"), target), link, ATOMIC_MOVE);
    return new LakeLocation(link.toString(), List.of());
  }
}
