#!/bin/sh
# Runs one PostgreSQL cluster in the current directory until standard input closes, which it does
# however the node ends, and then deletes the directory. Usage: start.sh BINARY_DIRECTORY MEMORY_KIB
directory=$PWD
trap 'kill -QUIT $!; wait; rm -rf "$directory"' EXIT
trap exit HUP INT TERM PIPE
# shellcheck disable=SC3045 # dash, bash and BusyBox have -d.
ulimit -d "$2"
"$1/initdb" -D data -U snaproll -A trust -E UTF8 --no-sync --no-data-checksums --wal-segsize=1 \
  --locale=C --locale-provider=builtin --builtin-locale=C.UTF-8 \
  -c dynamic_shared_memory_type=mmap -c shared_buffers=8MB -c max_connections=10 || exit
"$1/postgres" -D data -F -h '' -k "$directory" -c work_mem="$(($2 / 16))" -c temp_file_limit=8GB \
  -c jit=off -c max_parallel_workers_per_gather=0 -c max_worker_processes=0 -c io_method=sync \
  -c autovacuum=off -c track_activities=off -c track_counts=off -c update_process_title=off \
  -c log_min_messages=fatal -c log_min_error_statement=panic -c debug_pretty_print=off \
  -c timezone=UTC -c max_locks_per_transaction=1024 -c max_wal_size=32MB &
read -r _
