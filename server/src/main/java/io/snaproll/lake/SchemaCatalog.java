package io.snaproll.lake;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a lake's schema that this process has read from the log. A state publishes a
 * change here before the snapshot that has it, so whoever has seen a snapshot finds its schema.
 * Each version is compiled once, so a view stays one instance when the state is reloaded.
 * Thread-safe.
 */
public final class SchemaCatalog {
  /** A history, its compiled versions from 0 on, and the {@link BucketLayout}'s stages. */
  public record Versions(SchemaHistory history, List<Schema> schemas, List<Long> stageSnapshotIds) {
    Versions(SchemaHistory history, List<Schema> schemas) {
      this(history, schemas, listStageSnapshotIds(history, schemas));
    }

    private static List<Long> listStageSnapshotIds(SchemaHistory history, List<Schema> schemas) {
      List<Long> snapshotIds = new ArrayList<>();
      for (Schema schema : schemas) {
        while (snapshotIds.size() < schema.dataflow().stageCount()) {
          snapshotIds.add(history.getFirstSnapshotId(schema.version()));
        }
      }
      return List.copyOf(snapshotIds);
    }

    public Schema getLatest() {
      return schemas.getLast();
    }

    public Schema findSchema(long snapshotId) {
      return schemas.get(history.findVersion(snapshotId));
    }

    /**
     * Resolves the name of {@code table} at a snapshot that this node has applied. Returns null
     * unless it is the same table there, and rows that were parsed for it have the same meaning.
     */
    public @Nullable Table findUnchangedTable(Table table, long snapshotId) {
      return findSchema(snapshotId)
          .findTable(table.name())
          .filter(found -> found.id() == table.id())
          .filter(found -> found.getFenceVersion() == table.getFenceVersion())
          .orElse(null);
    }

    /** Returns the first snapshot for which {@link #findUnchangedTable} finds {@code table}. */
    public long getFirstSnapshotId(Table table) {
      return history.getFirstSnapshotId(
          Math.max(table.getCreateVersion(), table.getFenceVersion()));
    }

    /** Like {@link #findSchema}, without the current rows that an erasure has discarded. */
    public Schema findShardSchema(long snapshotId) {
      return findSchema(snapshotId).withoutDiscardedViews(getLatest());
    }

    /** Returns whether {@code view}, of {@code snapshotId}, is one that no checkpoint keeps. */
    public boolean isDiscarded(View view, long snapshotId) {
      return findSchema(snapshotId).listDiscardedViewIds(getLatest()).contains(view.id());
    }

    /** Returns the views of current rows that no checkpoint keeps, not even that of a tag. */
    public Set<Integer> listDiscardedViewIds() {
      return schemas.stream()
          .flatMap(schema -> schema.listDiscardedViewIds(getLatest()).stream())
          .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the named views of {@code schema} that are ready at {@code snapshotId}. */
    public List<View> listReadyViews(Schema schema, long snapshotId) {
      return schema.namedViews().stream()
          .filter(view -> history.getFirstNamedSnapshotId(view) <= snapshotId)
          .toList();
    }

    /** Returns whether no view of {@code snapshotId} is known to be dropped by {@code version}. */
    public boolean keepsViewsOf(int version, long snapshotId) {
      Schema original = findShardSchema(snapshotId);
      return version <= original.version()
          || version >= schemas.size()
          || schemas.get(version).hasViewsOf(original);
    }

    /** Returns the backfills of the views that are neither ready nor dropped, oldest first. */
    public List<Backfill> listActiveBackfills() {
      List<Backfill> active = new ArrayList<>();
      for (Backfill backfill : history.backfills().values()) {
        if (!backfill.isReady() && getLatest().findView(backfill.viewId()).isPresent()) {
          active.add(backfill);
        }
      }
      return active;
    }
  }

  private record ReadVersion(int version, int latestVersion, boolean isHeld) {}

  private final List<Schema> compiledSchemas = new ArrayList<>();
  private final Map<ReadVersion, Schema> readSchemas = new ConcurrentHashMap<>();
  private volatile Versions versions;
  private volatile Erasures erasures = Erasures.NONE;
  private volatile FullRebuild rebuild = FullRebuild.NONE;
  private boolean compilesEagerly;

  public SchemaCatalog(Schema initial) {
    checkArgument(initial.version() == 0, "version=%s is not the first schema", initial.version());
    compiledSchemas.add(initial);
    versions = new Versions(SchemaHistory.EMPTY, List.of(initial));
  }

  public Versions getVersions() {
    return versions;
  }

  /**
   * Returns the schema under which a snapshot is read: the newest, unless one of the snapshot's
   * names has another view or none there. A snapshot that is not held keeps each name for as long
   * as the shards have its view. Each view has its last grant, so a REVOKE covers the past too. The
   * instance stays the same until the schema changes.
   */
  public Schema findReadSchema(long snapshotId, boolean isHeld) {
    Versions current = versions;
    Schema latest = current.getLatest();
    return readSchemas.computeIfAbsent(
        new ReadVersion(current.history().findVersion(snapshotId), latest.version(), isHeld),
        _ -> {
          Schema original = current.findSchema(snapshotId);
          Schema readable = isHeld ? original : original.retainViewsOf(latest);
          return latest.hasNamedViewsOf(readable)
              ? latest
              : readable.withLastGrants(current.schemas());
        });
  }

  /**
   * Compiles the current views, and from now on each new one before it is published, so that no
   * query waits for the compiler.
   */
  public synchronized void startEagerCompilation() {
    compilesEagerly = true;
    var _ = versions.getLatest().views();
  }

  /** Returns the last version of {@code history}. */
  private Schema compile(SchemaHistory history) {
    while (compiledSchemas.size() <= history.changes().size()) {
      Schema base = compiledSchemas.getLast();
      compiledSchemas.add(history.changes().get(base.version()).definition().compileChange(base));
      if (rebuild.firstViewId() > 0) {
        compiledSchemas.getLast().allowNegativeRowCounts(rebuild.firstViewId());
      }
    }
    return compiledSchemas.get(history.changes().size());
  }

  public Erasures getErasures() {
    return erasures;
  }

  public FullRebuild getRebuild() {
    return rebuild;
  }

  synchronized void publishRebuild(FullRebuild latest) {
    if (latest.updateSnapshotId() >= rebuild.updateSnapshotId()) {
      if (latest.firstViewId() > rebuild.firstViewId()) {
        compiledSchemas.forEach(schema -> schema.allowNegativeRowCounts(latest.firstViewId()));
      }
      rebuild = latest;
    }
  }

  synchronized void publishErasures(Erasures latest) {
    if (latest.updateSnapshotId() >= erasures.updateSnapshotId()) {
      erasures = latest;
    }
  }

  /** Ignores a history that is not newer than the published one. */
  synchronized void publish(SchemaHistory history) {
    if (history.snapshotId() > versions.history().snapshotId()) {
      int version = compile(history).version();
      if (compilesEagerly) {
        var _ = compiledSchemas.get(version).views();
      }
      compiledSchemas
          .subList(versions.getLatest().version(), version)
          .forEach(Schema::markSuperseded);
      versions = new Versions(history, List.copyOf(compiledSchemas.subList(0, version + 1)));
      readSchemas.keySet().removeIf(key -> key.latestVersion() < version);
    }
  }
}
