package io.snaproll.api.http;

import com.google.common.collect.Lists;
import io.snaproll.access.Caller;
import io.snaproll.access.RowFilter;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Grant;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/views}: what a caller needs to query each view that it may read. */
final class ViewEndpoint {
  private static final long LIST_ELEMENT_BYTES = 8;

  record DimensionBody(String name, String type) {}

  record MeasureBody(String name, String type, String rule, boolean hasUnit) {}

  record ViewBody(
      String name,
      List<DimensionBody> dimensions,
      List<MeasureBody> measures,
      @Nullable String shardColumn,
      @Nullable String timeColumn,
      @Nullable String unitColumn) {}

  record ViewsBody(List<ViewBody> views) {}

  private ViewEndpoint() {}

  static ApiResponse listViews(Schema schema, Caller caller, WorkLimits limits) {
    List<View> views =
        schema.namedViews().stream()
            .filter(view -> canRead(schema, view, caller.filter()))
            .toList();
    return ApiResponse.ofUnboundedJson(
        new ViewsBody(Lists.transform(views, ViewEndpoint::describeView)),
        views.size() * LIST_ELEMENT_BYTES,
        limits);
  }

  private static boolean canRead(Schema schema, View view, @Nullable RowFilter filter) {
    Grant grant = filter == null ? Grant.ALL_ROWS : schema.getGrant(view);
    return grant == Grant.ALL_ROWS
        || (grant != Grant.NONE
            && filter != null
            && view.findDimensionIndex(filter.column()) >= 0
            && view.isIsolatedBy(filter.column()));
  }

  private static ViewBody describeView(View view) {
    return new ViewBody(
        view.name(),
        Lists.transform(
            view.dimensions(),
            column -> new DimensionBody(column.name(), column.type().toString())),
        Lists.transform(
            view.measures(),
            measure ->
                new MeasureBody(
                    measure.name(),
                    measure.type().toString(),
                    measure.rule().name().toLowerCase(Locale.ROOT),
                    view.unitDimensionIndex() >= 0 && measure.hasUnit())),
        findName(view, view.shardDimensionIndex()),
        findName(view, view.timeDimensionIndex()),
        findName(view, view.unitDimensionIndex()));
  }

  private static @Nullable String findName(View view, int dimensionIndex) {
    return dimensionIndex >= 0 && dimensionIndex < view.dimensions().size()
        ? view.dimensions().get(dimensionIndex).name()
        : null;
  }
}
