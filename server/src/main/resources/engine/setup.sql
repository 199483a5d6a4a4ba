-- Prepares the database of an engine. Statements run as snaproll_reader, which owns nothing.
SET allow_system_table_mods = on;
CREATE ROLE snaproll_reader LOGIN;
ALTER ROLE snaproll_reader SET default_transaction_read_only = on;
REVOKE TEMPORARY ON DATABASE snaproll FROM PUBLIC;
UPDATE pg_database SET datistemplate = false;
CREATE EXTENSION file_fdw SCHEMA pg_catalog;
CREATE SERVER shards FOREIGN DATA WRAPPER file_fdw;

-- The collations of the C library and of ICU differ between machines.
DELETE FROM pg_collation WHERE collprovider IN ('c', 'i') AND collname NOT IN ('C', 'POSIX');

-- No function may have a side effect, or run a query that the node has not seen.
UPDATE pg_proc SET proacl = '{snaproll=X/snaproll}'
WHERE proname LIKE '%\_to\_xml%' OR (provolatile = 'v' AND proname NOT IN (
  'random', 'gen_random_uuid', 'clock_timestamp', 'pg_is_in_recovery', 'pg_advisory_unlock_all',
  'pg_relation_size', 'pg_table_size', 'pg_indexes_size', 'pg_total_relation_size', 'pg_database_size',
  'pg_partition_ancestors'));

-- The time zone never changes during a statement, so these may be evaluated ahead, in a condition for the shards.
UPDATE pg_proc SET provolatile = 'i'
WHERE provolatile = 's' AND pronargs > 0 AND proname NOT LIKE 'pg\_%'
  AND prorettype IN ('date'::regtype, 'timestamp'::regtype, 'timestamptz'::regtype);

-- These report the caller's session. A plan is never reused, so the time can be folded too.
CREATE SCHEMA pg_replaced;
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN VALUES
    ('now', 'time', 'timestamptz', 'IMMUTABLE'),
    ('transaction_timestamp', 'time', 'timestamptz', 'IMMUTABLE'),
    ('current_timestamp', 'time', 'timestamptz', 'IMMUTABLE'),
    ('localtimestamp', 'time', 'timestamp', 'IMMUTABLE'),
    ('current_date', 'time', 'date', 'IMMUTABLE'),
    ('current_time', 'time', 'timetz', 'IMMUTABLE'),
    ('localtime', 'time', 'time', 'IMMUTABLE'),
    ('current_role', 'principal', 'name', 'STABLE'),
    ('current_user', 'principal', 'name', 'STABLE'),
    ('session_user', 'principal', 'name', 'STABLE'),
    ('user', 'principal', 'name', 'STABLE'),
    ('version', 'version', 'text', 'STABLE'),
    ('snapshot_id', 'snapshot_id', 'bigint', 'STABLE')
  LOOP
    UPDATE pg_proc SET pronamespace = 'pg_replaced'::regnamespace WHERE proname = item.column1;
    EXECUTE format('CREATE FUNCTION pg_catalog.%I() RETURNS %3$s %4$s RETURN current_setting(%2$L)::%5$s::%3$s',
      item.column1, 'snaproll.' || item.column2, item.column3, item.column4,
      CASE item.column2 WHEN 'time' THEN 'timestamptz' ELSE 'text' END);
    -- The function that is named like a type rounds to a precision.
    IF item.column1 ~ '^(current_|local)time' THEN
      EXECUTE format('CREATE FUNCTION pg_catalog.%I(int) RETURNS %2$s IMMUTABLE RETURN pg_catalog.%2$I(pg_catalog.%1$I(), least($1, 6))',
        item.column1, item.column3);
    END IF;
  END LOOP;
END $$;

-- current_user is the caller's principal, which has the privileges of snaproll_reader.
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN
    SELECT oid, proname, oidvectortypes(proargtypes) AS types, (
      SELECT string_agg(format(CASE type WHEN 'name'::regtype
        THEN 'CASE $%1$s WHEN pg_catalog.current_user() THEN ''snaproll_reader'' ELSE $%1$s END'
        ELSE '$%s' END, number), ', ' ORDER BY number)
      FROM unnest(proargtypes) WITH ORDINALITY parameters(type, number)) AS arguments
    FROM pg_proc WHERE proname ~ '^(has_.*_privilege|pg_has_role)$' AND 'name'::regtype = ANY(proargtypes)
  LOOP
    UPDATE pg_proc SET pronamespace = 'pg_replaced'::regnamespace WHERE oid = item.oid;
    EXECUTE format('CREATE FUNCTION pg_catalog.%1$I(%2$s) RETURNS boolean STABLE RETURN pg_replaced.%1$I(%3$s)',
      item.proname, item.types, item.arguments);
  END LOOP;
  FOR item IN
    SELECT attrelid::regclass::text AS view_name, string_agg(format(CASE attnum WHEN 1
      THEN 'CASE %1$I WHEN ''snaproll_reader'' THEN pg_catalog.current_user() ELSE %1$I END AS %1$I'
      ELSE '%I' END, attname), ', ' ORDER BY attnum) AS columns
    FROM pg_attribute WHERE attrelid IN ('pg_roles'::regclass, 'pg_user'::regclass) GROUP BY 1
  LOOP
    EXECUTE format('ALTER VIEW %1$I SET SCHEMA pg_replaced; CREATE VIEW pg_catalog.%1$I AS SELECT %2$s FROM pg_replaced.%1$I;
      GRANT SELECT ON pg_catalog.%1$I TO PUBLIC', item.view_name, item.columns);
  END LOOP;
END $$;

-- asyncpg turns jit off while it reads the catalog.
UPDATE pg_proc SET pronamespace = 'pg_replaced'::regnamespace WHERE proname = 'set_config';
CREATE FUNCTION pg_catalog.set_config(text, text, boolean) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF $1 = 'jit' AND $2 = 'off' THEN
    RETURN $2;
  END IF;
  RAISE feature_not_supported USING MESSAGE = 'set_config is supported only in a SELECT of nothing but its calls, with literals or parameters; use SET';
END $$;

-- A session's settings are the node's. The functions above keep calling the original.
UPDATE pg_proc SET pronamespace = 'pg_replaced'::regnamespace WHERE proname = 'current_setting';
CREATE FUNCTION pg_catalog.current_setting(text, boolean) RETURNS text STABLE RETURN COALESCE(
  NULLIF(pg_replaced.current_setting('snaproll.settings', true), '')::json ->> lower($1),
  pg_replaced.current_setting($1, $2));
CREATE FUNCTION pg_catalog.current_setting(text) RETURNS text STABLE RETURN pg_catalog.current_setting($1, false);

-- Both only multiply. They declare the unit of the product to UnitChecker.
CREATE FUNCTION pg_catalog.convert_unit(numeric, numeric, text) RETURNS numeric IMMUTABLE PARALLEL SAFE RETURN $1 * $2;
CREATE FUNCTION pg_catalog.scale_amount(numeric, numeric) RETURNS numeric IMMUTABLE PARALLEL SAFE RETURN $1 * $2;

-- These two list the views alone.
ALTER VIEW information_schema.tables SET SCHEMA pg_replaced;
ALTER VIEW information_schema.columns SET SCHEMA pg_replaced;
CREATE VIEW information_schema.tables AS
  SELECT * FROM pg_replaced.tables WHERE table_schema = 'public' ORDER BY table_name;
CREATE VIEW information_schema.columns AS
  SELECT *, col_description(to_regclass(format('public.%I', table_name)), ordinal_position) AS column_role
  FROM pg_replaced.columns WHERE table_schema = 'public' ORDER BY table_name, ordinal_position;
GRANT SELECT ON information_schema.tables, information_schema.columns TO PUBLIC;
