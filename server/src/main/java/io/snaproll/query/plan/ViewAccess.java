package io.snaproll.query.plan;

import io.snaproll.schema.Grant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a query is permitted at a snapshot. Immutable.
 *
 * @param requiredGrant without which a seller may not read the rows; NONE for other callers
 * @param sellerDimension that of the token's filter if the grant is OWN_ROWS
 * @param usedDimensionIndexes for current rows, those that the caller filters or gets; otherwise
 *     empty
 */
public record ViewAccess(
    int viewId,
    Grant requiredGrant,
    @Nullable String sellerDimension,
    Set<Integer> usedDimensionIndexes) {}
