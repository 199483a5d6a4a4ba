package io.snaproll.lake;

import java.util.List;

/**
 * What one state keeps in {@code data/}. A file whose base snapshot is below {@code orphanBoundary}
 * and that is in none of the lists, nor below one of the packs, is never needed again.
 */
public record DataReferences(
    long orphanBoundary,
    List<String> smallFileKeys,
    List<Pack> packs,
    List<ReplacedFiles> replacedFiles) {}
