package io.snaproll.tool.verify;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import io.snaproll.schema.Column;
import io.snaproll.schema.Measure;
import io.snaproll.schema.View;
import io.snaproll.tool.client.NodeClient;
import io.snaproll.tool.client.NodeClient.UnprocessableException;
import io.snaproll.tool.verify.AnswerParts.Exporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/**
 * Downloads the cluster's answers. Those that a node can send in one response are prefetched, one
 * at a time, while the recompute runs; the others are downloaded in {@link AnswerParts} after it.
 * No file is written after {@link #close}.
 */
final class AnswerDownloads implements AutoCloseable {
  /** Fits a node with a 200 MiB heap, which a part of 1,000,000 groups does not. */
  static final long MAX_PART_GROUP_COUNT = 250_000;

  /** {@code prefetch} gives whether it wrote {@code file}. */
  record Answer(
      View view, Grouping grouping, Exporter exporter, Path file, Future<Boolean> prefetch) {
    /** {@code database} must have the view's recomputed groups. */
    Path awaitFile(DuckDb database) throws IOException, InterruptedException {
      try {
        return prefetch.get()
            ? file
            : new AnswerParts(
                    database, view, grouping.dimensions(), MAX_PART_GROUP_COUNT, exporter, file)
                .downloadAnswer();
      } catch (ExecutionException e) {
        Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), IOException.class);
        throw new IllegalStateException(e);
      }
    }
  }

  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final List<Answer> answers = new ArrayList<>();

  AnswerDownloads(
      NodeClient client,
      List<View> views,
      Predicate<View> isPrefetched,
      long snapshotId,
      Path directory) {
    for (View view : views) {
      for (Grouping grouping : Grouping.listGroupings(view)) {
        Path file = directory.resolve("answer-" + answers.size() + ".csv");
        // With group_by, equal rows would be one.
        List<String> names =
            view.hasDuplicates() ? null : grouping.dimensions().stream().map(Column::name).toList();
        String measures =
            grouping.measures().equals(view.measures())
                ? ""
                : grouping.measures().stream()
                    .map(Measure::name)
                    .collect(joining(",", "&measures=", ""));
        Exporter exporter =
            (filters, target) ->
                client.downloadRollup(view.name(), names, snapshotId, measures + filters, target);
        Future<Boolean> prefetch =
            isPrefetched.test(view)
                ? executor.submit(() -> tryExport(exporter, file))
                : CompletableFuture.completedFuture(false);
        answers.add(new Answer(view, grouping, exporter, file, prefetch));
      }
    }
  }

  private static boolean tryExport(Exporter exporter, Path file)
      throws IOException, InterruptedException {
    try {
      exporter.exportGroups("", file);
      return true;
    } catch (UnprocessableException e) {
      return false;
    }
  }

  List<View> listViews() {
    return answers.stream().map(Answer::view).distinct().toList();
  }

  List<Answer> listAnswers(View view) {
    return answers.stream().filter(answer -> answer.view.id() == view.id()).toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
