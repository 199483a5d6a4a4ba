package io.snaproll.sql;

import io.snaproll.schema.syntax.TokenReader;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The settings that a session only stores, for SHOW and {@code current_setting}: those of
 * PostgreSQL that cannot change a result, and an application's own. Stateless.
 */
final class InertSettings {
  private static final Set<String> NAMES =
      TokenReader.splitWords(
          """
          backend_flush_after check_function_bodies client_connection_check_interval commit_siblings
          constraint_exclusion cpu_index_tuple_cost cpu_operator_cost cpu_tuple_cost
          createrole_self_grant cursor_tuple_fraction deadlock_timeout debug_parallel_query
          debug_pretty_print debug_print_parse debug_print_plan debug_print_rewritten
          default_statistics_target default_table_access_method default_tablespace
          default_toast_compression default_transaction_deferrable default_with_oids
          effective_cache_size effective_io_concurrency enable_async_append enable_bitmapscan
          enable_distinct_reordering enable_gathermerge enable_group_by_reordering enable_hashagg
          enable_hashjoin enable_incremental_sort enable_indexonlyscan enable_indexscan
          enable_material enable_memoize enable_mergejoin enable_nestloop enable_parallel_append
          enable_parallel_hash enable_partition_pruning enable_partitionwise_aggregate
          enable_partitionwise_join enable_presorted_aggregate enable_self_join_elimination
          enable_seqscan enable_sort enable_tidscan escape_string_warning file_copy_method
          from_collapse_limit geqo geqo_effort geqo_generations geqo_pool_size geqo_seed
          geqo_selection_bias geqo_threshold gin_fuzzy_search_limit gin_pending_list_limit
          hash_mem_multiplier icu_validation_level io_combine_limit jit_above_cost
          jit_inline_above_cost jit_optimize_above_cost join_collapse_limit log_duration
          log_min_duration_statement log_parameter_max_length_on_error log_statement
          logical_decoding_work_mem maintenance_io_concurrency maintenance_work_mem
          max_parallel_maintenance_workers max_parallel_workers max_parallel_workers_per_gather
          md5_password_warnings min_parallel_index_scan_size min_parallel_table_scan_size
          parallel_leader_participation parallel_setup_cost parallel_tuple_cost password_encryption
          plan_cache_mode random_page_cost recursive_worktable_factor row_security seq_page_cost
          ssl_renegotiation_limit stats_fetch_consistency synchronize_seqscans synchronous_commit
          tcp_keepalives_count tcp_keepalives_idle tcp_keepalives_interval tcp_user_timeout
          temp_buffers temp_file_limit temp_tablespaces transaction_deferrable wal_sender_timeout
          wal_skip_threshold work_mem\
          """);

  /** A misspelled setting of the node must not pass for an application's. */
  private static final Pattern APPLICATION_NAME =
      Pattern.compile("(?!snaproll\\.)(?=.{3,127}$)\\w++(\\.\\w++)++");

  private InertSettings() {}

  static boolean contains(String lowerCaseName) {
    return NAMES.contains(lowerCaseName) || APPLICATION_NAME.matcher(lowerCaseName).matches();
  }
}
