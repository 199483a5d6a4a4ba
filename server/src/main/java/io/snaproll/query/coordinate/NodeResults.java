package io.snaproll.query.coordinate;

import io.snaproll.query.coordinate.RemoteReads.EncodedResult;
import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.WorkLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * One node's result for each of {@code parts}. Those of another node are decoded where they are
 * merged. Immutable.
 *
 * @param rowCount the rows that a merge has to read
 */
record NodeResults(List<QueryPart> parts, long rowCount, Decoder decoder) {
  interface Decoder {
    QueryPart.Result decodeResult(int partIndex, WorkLimits limits);
  }

  static NodeResults ofLocal(List<QueryPart> parts, List<QueryPart.Result> results) {
    long rowCount = 0;
    for (QueryPart.Result result : results) {
      rowCount += result instanceof QueryPart.Final ? 0 : result.countRows();
    }
    return new NodeResults(parts, rowCount, (index, _) -> results.get(index));
  }

  /** Refuses {@code results} before those of all nodes can fill the heap. */
  static NodeResults ofRemote(
      List<QueryPart> parts, List<EncodedResult> results, WorkLimits attemptLimits) {
    attemptLimits.reserve(RemoteReads.countBytes(results));
    long rowCount = 0;
    for (EncodedResult result : results) {
      rowCount += result.json() ? 0 : result.rowCount();
    }
    return new NodeResults(
        parts,
        rowCount,
        (index, limits) -> results.get(index).decode(parts.get(index).query(), limits));
  }

  /** Combines the results of all nodes of one attempt. */
  static List<QueryResult> merge(
      List<Query> queries, Collection<NodeResults> nodes, WorkLimits limits) {
    QueryResult[] results = new QueryResult[queries.size()];
    List<List<PartialResult>> partials = new ArrayList<>(results.length);
    queries.forEach(_ -> partials.add(new ArrayList<>()));
    for (NodeResults node : nodes) {
      for (int i = 0; i < node.parts().size(); i++) {
        int queryIndex = node.parts().get(i).queryIndex();
        switch (node.decoder().decodeResult(i, limits)) {
          case QueryPart.Final(QueryResult result) -> results[queryIndex] = result;
          case QueryPart.Partial(PartialResult result) -> partials.get(queryIndex).add(result);
        }
      }
    }
    for (int i = 0; i < results.length; i++) {
      if (results[i] == null) {
        results[i] = QueryResult.merge(queries.get(i), partials.get(i), limits);
      }
    }
    return Arrays.asList(results);
  }
}
