package io.snaproll.ingest.source.mysql;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.snaproll.ingest.source.mysql.BinlogReader.LogFile;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * The state of the server after one transaction. The lake stores it as JSON.
 *
 * @param gtids all transactions so far
 * @param lastGtid the last of them, or empty if the log had none at the copy
 * @param lastCommitMicros its original commit time, which replicas preserve and a reused GTID lacks
 * @param file the file that was being read; it proves continuity once {@code lastGtid} is purged
 * @param serverStartSeconds when the server of that file had started
 * @param callsProcedures whether a stored function or a trigger has a CALL
 * @param hasCascades whether a foreign key can change the rows of a mapped table
 * @param rebuildSensitiveTableIds the tables in which a rebuild can change a mapped value
 * @param preparedXids hashes of the prepared XA transactions that changed no mapped table
 */
record MySqlPosition(
    @JsonProperty("gtids") String gtids,
    @JsonProperty("last_gtid") String lastGtid,
    @JsonProperty("last_commit_micros") long lastCommitMicros,
    @JsonProperty("file") LogFile file,
    @JsonProperty("server_start_seconds") long serverStartSeconds,
    @JsonProperty("calls_procedures") boolean callsProcedures,
    @JsonProperty("has_cascades") boolean hasCascades,
    @JsonProperty("rebuild_sensitive_table_ids") List<Integer> rebuildSensitiveTableIds,
    @JsonProperty("prepared_xids") List<String> preparedXids) {

  static MySqlPosition parsePosition(String text) {
    return JsonMapper.shared().readValue(text, MySqlPosition.class);
  }

  MySqlPosition withServerStart(long startSeconds) {
    return new MySqlPosition(
        gtids,
        lastGtid,
        lastCommitMicros,
        file,
        startSeconds,
        callsProcedures,
        hasCascades,
        rebuildSensitiveTableIds,
        preparedXids);
  }

  String formatPosition() {
    return JsonMapper.shared().writeValueAsString(this);
  }
}
