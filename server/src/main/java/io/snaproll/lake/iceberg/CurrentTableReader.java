package io.snaproll.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.lake.PublishedRows;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;

/** Lists the files of a table's current rows from its Iceberg metadata, as any reader does. */
public final class CurrentTableReader {
  private CurrentTableReader() {}

  /** Implements {@link PublishedRows.Finder}. */
  public static @Nullable PublishedRows findRows(
      ObjectStore store, String tableName, long preferredSnapshotId) throws IOException {
    TableVersions versions = new TableVersions(store, CurrentTable.formatKey(tableName));
    byte[] json = store.get(versions.formatMetadataKey(versions.findLastVersion()));
    if (json == null) {
      return null;
    }
    TableMetadata metadata = TableMetadataParser.fromJson(new String(json, UTF_8));
    Snapshot preferred = metadata.snapshot(preferredSnapshotId);
    Snapshot snapshot = preferred == null ? metadata.currentSnapshot() : preferred;
    List<PublishedRows.File> files = new ArrayList<>();
    try (var io = new StoreFileIo(store, versions.tableKey(), metadata.location())) {
      for (ManifestFile manifest : snapshot.dataManifests(io)) {
        try (ManifestReader<DataFile> reader =
            ManifestFiles.read(manifest, io, metadata.specsById())) {
          for (DataFile file : reader) {
            files.add(
                new PublishedRows.File(
                    io.toKey(file.location()), file.partition().get(0, Integer.class)));
          }
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return new PublishedRows(snapshot.snapshotId(), files);
  }

  private record StoreFileIo(ObjectStore store, String tableKey, String tableLocation)
      implements FileIO {
    String toKey(String location) {
      return tableKey + location.substring(tableLocation.length());
    }

    @Override
    public InputFile newInputFile(String location) {
      try {
        byte[] content = store.get(toKey(location));
        if (content == null) {
          throw new IOException(location + " is missing");
        }
        return new InMemoryInputFile(location, content);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public OutputFile newOutputFile(String location) {
      throw new UnsupportedOperationException("location=" + location + " is read-only");
    }

    @Override
    public void deleteFile(String location) {
      throw new UnsupportedOperationException("location=" + location + " is read-only");
    }
  }
}
