package io.snaproll.api.http;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.access.Caller;
import io.snaproll.access.RowFilter;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/views}: what a caller needs to query each view that it may read. */
final class ViewEndpoint {
  private static final long LIST_ELEMENT_BYTES = 8;

  record DimensionBody(String name, String type, @Nullable UtcDateSource utcDateOf) {}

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

  /** Returns the schema under which the request's {@code snapshot} is read, or else the newest. */
  static Schema findSchema(ApiRequest request, Lake lake, LakeState state) {
    List<String> values = new QueryStringDecoder(request.head().uri()).parameters().get("snapshot");
    if (values == null) {
      return lake.schema();
    }
    Long snapshotId = values.size() == 1 ? Longs.tryParse(values.getFirst()) : null;
    if (snapshotId == null || snapshotId < 0) {
      throw RequestException.invalid("snapshot=" + values + " is not one snapshot id");
    }
    if (snapshotId > state.getLatest().id()) {
      throw RequestException.unavailable("this node has not reached snapshot=" + snapshotId);
    }
    return state.findReadSchema(snapshotId);
  }

  static ApiResponse listViews(Schema schema, Caller caller, WorkLimits limits) {
    List<View> views =
        schema.namedViews().stream()
            .filter(view -> canRead(schema, view, caller.filter()))
            .toList();
    Map<Integer, View> rowViewsByTableId =
        Maps.uniqueIndex(
            Iterables.filter(views, view -> view.findRowKey() != null),
            view -> view.tables().getFirst().id());
    return ApiResponse.ofUnboundedJson(
        new ViewsBody(Lists.transform(views, view -> describeView(view, rowViewsByTableId))),
        views.size() * LIST_ELEMENT_BYTES,
        limits);
  }

  private static boolean canRead(Schema schema, View view, @Nullable RowFilter filter) {
    return filter == null || schema.permitsSellerRead(view, filter.column());
  }

  private static ViewBody describeView(View view, Map<Integer, View> rowViewsByTableId) {
    return new ViewBody(
        view.name(),
        Lists.transform(
            view.dimensions(),
            column ->
                new DimensionBody(
                    column.name(),
                    column.type().toString(),
                    UtcDateSource.findSource(view, column, rowViewsByTableId))),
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
