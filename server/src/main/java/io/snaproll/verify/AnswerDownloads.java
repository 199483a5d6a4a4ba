package io.snaproll.verify;

import com.google.common.base.Throwables;
import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Downloads the cluster's answers while the recompute runs, one at a time so that the cluster
 * serves a single export. No file is written after {@link #close}.
 */
final class AnswerDownloads implements AutoCloseable {
  /** A view summed to {@code dimensions}. */
  record Answer(View view, List<Column> dimensions, Future<Path> file) {
    Path awaitFile() throws IOException, InterruptedException {
      try {
        return file.get();
      } catch (ExecutionException e) {
        Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), IOException.class);
        throw new IllegalStateException(e);
      }
    }
  }

  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final List<Answer> answers = new ArrayList<>();

  AnswerDownloads(NodeClient client, List<View> views, long snapshotId, Path directory) {
    for (View view : views) {
      for (List<Column> dimensions : listGroupings(view)) {
        Path file = directory.resolve("answer-" + answers.size() + ".csv");
        List<String> names = dimensions.stream().map(Column::name).toList();
        Future<Path> download =
            executor.submit(
                () -> {
                  client.downloadRollup(view.name(), names, snapshotId, file);
                  return file;
                });
        answers.add(new Answer(view, dimensions, download));
      }
    }
  }

  /** A cluster keeps the totals over the shard column apart from the groups, so both are read. */
  private static List<List<Column>> listGroupings(View view) {
    if (view.shardDimensionIndex() == view.unitDimensionIndex()) {
      return List.of(view.dimensions());
    }
    List<Column> totalDimensions = new ArrayList<>(view.dimensions());
    totalDimensions.remove(view.shardDimensionIndex());
    return List.of(view.dimensions(), totalDimensions);
  }

  List<View> listViews(Table table) {
    return answers.stream()
        .map(Answer::view)
        .filter(view -> view.table().id() == table.id())
        .distinct()
        .toList();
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
