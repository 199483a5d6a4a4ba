package io.snaproll.tool.load;

import io.snaproll.tool.load.LegacyLoads.StatusSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A linked list of the loaded files that share their first rows. The head's cursor leads to the
 * last of them, and each has a cursor that leads to its predecessor. One thread uses it.
 */
final class HeadHistory {
  private static final int MAX_PREDECESSOR_COUNT = 32;

  private final StatusSource statuses;
  private final Map<String, FileLink> addedLinksByHeadId = new HashMap<>();
  private final Map<String, FileLink> addedPredecessorsById = new LinkedHashMap<>();

  HeadHistory(StatusSource statuses) {
    this.statuses = statuses;
  }

  /** Returns the files that were loaded with this head, the latest first. */
  List<FileLink> listFiles(String headId) throws IOException, InterruptedException {
    List<FileLink> links = new ArrayList<>();
    FileLink next = findLink(headId, Map.of());
    // A file that is sent again can close a cycle.
    while (next != null && !links.contains(next) && links.size() <= MAX_PREDECESSOR_COUNT) {
      links.add(next);
      next = findLink(FileLinkIds.computePredecessorId(headId, next), Map.of());
    }
    return links;
  }

  /**
   * Adds a file that will be sent. It replaces the last file if that has its path, or is {@code
   * original}, whose rows start it.
   */
  void addFile(String headId, FileLink link, @Nullable FileLink original)
      throws IOException, InterruptedException {
    FileLink last = findLink(headId, addedLinksByHeadId);
    if (last != null && (last.pathHash() == link.pathHash() || last.equals(original))) {
      last = findLink(FileLinkIds.computePredecessorId(headId, last), addedPredecessorsById);
    }
    if (last != null) {
      addedPredecessorsById.put(FileLinkIds.computePredecessorId(headId, link), last);
    }
    addedLinksByHeadId.put(headId, link);
  }

  /** Returns the cursors to store before the added files are sent. */
  Map<String, FileLink> getAddedPredecessors() {
    return addedPredecessorsById;
  }

  private @Nullable FileLink findLink(String id, Map<String, FileLink> addedLinksById)
      throws IOException, InterruptedException {
    if (addedLinksById.containsKey(id)) {
      return addedLinksById.get(id);
    }
    String position = statuses.fetchStatus(id).position();
    return position == null ? null : FileLink.parsePosition(position);
  }
}
