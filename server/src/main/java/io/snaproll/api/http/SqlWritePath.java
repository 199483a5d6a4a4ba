package io.snaproll.api.http;

import io.snaproll.access.AuditLog;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.node.IngestPath;
import io.snaproll.node.Node;
import io.snaproll.schema.RowBatch;
import io.snaproll.sql.WritePath;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives SQL the code and the permissions of {@code POST /v1/events} and {@code /v1/schema}. */
record SqlWritePath(Node node, SchemaEndpoints schemas) implements WritePath {
  @Override
  public CompletableFuture<Long> commitEvents(Caller caller, List<RowBatch> batches) {
    return IngestPath.submit(node, caller, batches, null, 0);
  }

  @Override
  public CompletableFuture<SchemaChange> changeSchema(Caller caller, String ddl) {
    caller.checkPermission(Permission.ADMINISTER);
    return AuditLog.runAction(caller, "SQL", ddl, () -> schemas.changeNewestSchema(ddl), _ -> "ok");
  }
}
