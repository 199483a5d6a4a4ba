package io.snaproll.lake;

import org.jspecify.annotations.Nullable;

/**
 * What the lake knows about a load, as {@code GET /v1/loads/ID/status} returns it.
 *
 * @param expired whether the load has no position, but probably had one that later loads displaced
 * @param onlyWriter whether the load has written all of a table's events since its last start
 * @param upgradeTimeMillis see {@link LoadHistory}; the largest value before feature level 3
 * @param unrecordedExpiryMillis see {@link LoadHistory}
 */
public record LoadStatus(
    @Nullable String position,
    boolean expired,
    boolean onlyWriter,
    @Nullable Long upgradeTimeMillis,
    @Nullable Long unrecordedExpiryMillis) {}
