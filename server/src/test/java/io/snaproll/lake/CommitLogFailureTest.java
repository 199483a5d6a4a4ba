package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.snaproll.access.Caller;
import io.snaproll.common.CorruptDataException;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitLogFailureTest {
  private static final LogEntry FIRST_ENTRY = new LogEntry(1, 1, 1, List.of());

  private Lake lake;

  @BeforeEach
  void createLake(@TempDir Path directory) throws IOException {
    lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
  }

  @Test
  void failedBoundaryCheckIsNeitherACommitNorAnEndOfTheLog() throws IOException {
    CommitLog failing = openFailingLog("list");

    assertThatIOException().isThrownBy(() -> failing.tryAppend(FIRST_ENTRY));
    assertThatIOException().isThrownBy(() -> failing.read(2, 1));

    assertThat(new CommitLog(lake).read(1, 1).entries()).containsExactly(FIRST_ENTRY);
  }

  @Test
  void entryIsNotReturnedUnlessItIsKnownToBeDurable() throws IOException {
    new CommitLog(lake).tryAppend(FIRST_ENTRY);

    assertThatIOException().isThrownBy(() -> openFailingLog("getDurable").read(1, 1));
  }

  @Test
  void unreadableManifestIsAnErrorInsteadOfAStateWithoutPins() throws IOException {
    CommitLog log = new CommitLog(lake);
    Proposal pin =
        new Proposal(1, 0, new Command.CreatePin("pin", null, 60_000, Caller.LOCAL.getPrincipal()));
    log.tryAppend(new LogEntry(1, 1, 1, List.of(pin)));
    for (long snapshotId = 2; snapshotId <= 4; snapshotId++) {
      log.tryAppend(new LogEntry(snapshotId, 1, 1, List.of()));
      log.writeManifest(log.loadLatestState().toManifest());
    }
    log.raiseBoundary();
    assertThat(log.loadManifestState().getRetention().pins()).hasSize(1);

    assertThatIOException().isThrownBy(openFailingLog("getRange")::loadManifestState);
    for (String key : lake.store().list("manifests/")) {
      lake.store().put(key, new byte[1]);
    }
    assertThatExceptionOfType(CorruptDataException.class).isThrownBy(log::loadManifestState);
  }

  private CommitLog openFailingLog(String failingOperation) {
    ObjectStore store =
        new InterceptedStore(
            lake.store(),
            (operation, _) -> {
              if (operation.equals(failingOperation)) {
                throw new IOException("injected failure of " + operation);
              }
            });
    return new CommitLog(new Lake(store, lake.config(), lake.schema()));
  }
}
