package io.snaproll.lake.iceberg;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;

/** Lets Iceberg commit to a table whose metadata stays in memory. One thread commits. */
final class MemoryTableOperations implements TableOperations, FileIO {
  private final Map<String, InMemoryOutputFile> filesByLocation = new ConcurrentHashMap<>();
  private final Set<String> drainedLocations = new HashSet<>();
  private final String locationPrefix;
  private TableMetadata metadata;
  private long nextSnapshotId;

  /** The location of each new file is {@code locationPrefix} followed by a unique name. */
  MemoryTableOperations(TableMetadata metadata, String locationPrefix) {
    this.metadata = metadata;
    this.locationPrefix = locationPrefix;
  }

  void setNextSnapshotId(long snapshotId) {
    nextSnapshotId = snapshotId;
  }

  /**
   * Returns the contents, by location, of the files written since the last call. Then keeps only
   * the files of the current snapshot, which the next commit reads.
   */
  Map<String, byte[]> drainNewFiles() {
    Map<String, byte[]> contents =
        Map.copyOf(
            Maps.transformValues(
                Maps.filterKeys(filesByLocation, location -> !drainedLocations.contains(location)),
                InMemoryOutputFile::toByteArray));
    Snapshot snapshot = metadata.currentSnapshot();
    drainedLocations.clear();
    drainedLocations.add(snapshot.manifestListLocation());
    snapshot.allManifests(this).forEach(manifest -> drainedLocations.add(manifest.path()));
    filesByLocation.keySet().retainAll(drainedLocations);
    return contents;
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    metadata = TableMetadata.buildFrom(updated).discardChanges().build();
  }

  @Override
  public long newSnapshotId() {
    return nextSnapshotId;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return locationPrefix + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), metadata.properties());
  }

  @Override
  public FileIO io() {
    return this;
  }

  @Override
  public InputFile newInputFile(String location) {
    return requireNonNull(filesByLocation.get(location), location).toInputFile();
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return filesByLocation.computeIfAbsent(location, _ -> new InMemoryOutputFile(location));
  }

  @Override
  public void deleteFile(String location) {
    filesByLocation.remove(location);
  }
}
