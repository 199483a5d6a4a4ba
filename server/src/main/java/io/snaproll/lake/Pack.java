package io.snaproll.lake;

import java.util.ArrayList;
import java.util.List;

/**
 * The events of a range of snapshots, in large files in which each row carries its snapshot id and
 * ordinal. The packs of a state are contiguous from snapshot 1.
 *
 * <p>Level 0 is written from small files, and each higher level merges packs of the level below. Up
 * to {@link #MAX_FILE_LEVEL} a merge concatenates the files. Above it the files stay where they are
 * and only the {@link PackIndex} lists the merged packs, so a state has a few packs of each level
 * however long the history is.
 *
 * @param indexKey the object that holds the {@link PackIndex}
 * @param files at most one for each table at level 0; none above {@link #MAX_FILE_LEVEL}
 */
public record Pack(
    int level,
    long firstSnapshotId,
    long lastSnapshotId,
    long firstCommitTimeMillis,
    long rowCount,
    String indexKey,
    List<EventFile> files)
    implements SnapshotRange {
  public static final int MAX_FILE_LEVEL = 2;

  /** Returns the keys of the pack's own objects, without those of its children. */
  public List<String> listKeys() {
    List<String> keys = new ArrayList<>(List.of(indexKey));
    files.forEach(file -> keys.add(file.key()));
    return keys;
  }
}
