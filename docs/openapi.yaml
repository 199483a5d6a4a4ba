openapi: 3.1.0
info:
  title: snaproll
  version: "1"
  description: Events in, and rollups out, each exact at one named snapshot. http-api.md has the semantics and the limits.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://localhost:8400
security:
  - token: []
  - {}

paths:
  /v1/tables/{table}/events:
    post:
      operationId: writeTableEvents
      summary: Commits rows to one table, atomically and durably.
      parameters:
        - { name: table, in: path, required: true, schema: { type: string }, example: orders }
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/ContentEncoding"
        - { name: Load-Id, in: header, description: "Commits only if this load is at Load-Previous-Position, and moves it to Load-Position.", schema: { type: string } }
        - { name: Load-Previous-Position, in: header, description: Absent if the load has no position yet., schema: { type: string } }
        - { name: Load-Position, in: header, schema: { type: string } }
        - { name: Load-On-Conflict, in: header, description: "With Load-Id, writes only the rows that change the table. The value decides about a row whose key has the same version with other values; `fail` gives 422.", schema: { type: string, enum: [fail, keep, replace] } }
        - { name: Load-Fence, in: header, description: "With Load-On-Conflict, gives 409 unless the table's fence has this value.", schema: { type: string } }
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: { type: string }
            example: |
              {"order_id":"o-1","version":1,"seller_id":42,"order_time":"2027-01-05T10:15:00Z","currency":"USD","status":"placed","amount_cents":1999,"refund_cents":0}
          text/csv:
            schema: { type: string }
            example: |
              order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents
              o-2,1,42,2027-01-06T08:00:00Z,EUR,placed,500,0
      responses:
        "200": { $ref: "#/components/responses/Commit" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/events:
    post:
      operationId: writeEvents
      summary: Commits rows to several tables at once. Each row names its table in _table.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/ContentEncoding"
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: { type: string }
            example: |
              {"_table":"orders","order_id":"o-0","version":3,"_deleted":true}
      responses:
        "200": { $ref: "#/components/responses/Commit" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/tables/{table}:
    get:
      operationId: describeTable
      summary: Returns the columns of a table.
      parameters:
        - { name: table, in: path, required: true, schema: { type: string }, example: orders }
      responses:
        "200":
          description: The columns in the order of their declaration.
          content:
            application/json:
              schema:
                type: object
                required: [name, columns, version_column]
                properties:
                  name: { type: string }
                  id: { type: integer, description: "Differs from that of a dropped table of the same name." }
                  version_column: { type: string }
                  columns:
                    type: array
                    items:
                      type: object
                      required: [name, type, scale, nullable, primary_key]
                      properties:
                        name: { type: string }
                        type: { type: string, enum: [BOOLEAN, SMALLINT, INTEGER, BIGINT, DECIMAL, DATE, TIMESTAMPTZ, VARCHAR] }
                        scale: { type: integer }
                        nullable: { type: boolean }
                        primary_key: { type: boolean }
                        default_value: { type: [string, "null"], description: "The value of an event that omits the column, if it has a DEFAULT." }
                        former_names: { type: array, items: { type: string }, description: "The names that RENAME COLUMN has replaced." }
        default: { $ref: "#/components/responses/Problem" }

  /v1/tables/{table}/rows:
    get:
      operationId: getRow
      summary: Returns the current row of a key. Not for sellers.
      parameters:
        - { name: table, in: path, required: true, schema: { type: string }, example: orders }
        - name: key
          in: query
          required: true
          description: One parameter for each key column.
          explode: true
          schema: { type: object, additionalProperties: { type: string } }
          example: { order_id: o-1 }
        - { name: max_staleness_ms, in: query, description: A staler answer is refused with 503., schema: { $ref: "#/components/schemas/Count" } }
        - { name: min_snapshot, in: query, schema: { type: integer, format: int64 } }
      responses:
        "200":
          description: One row, or none if the key has no live row.
          headers:
            Snapshot-Id: { $ref: "#/components/headers/SnapshotId" }
          content:
            application/json:
              schema:
                type: object
                required: [snapshot_id, staleness_ms, columns, rows]
                properties:
                  snapshot_id: { type: integer, format: int64 }
                  staleness_ms: { type: integer, format: int64 }
                  columns: { type: array, items: { type: string } }
                  rows: { type: array, maxItems: 1, items: { type: array, items: {} } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/erasure:
    post:
      operationId: startErasure
      summary: Starts to remove the values of some keys from all history.
      x-example-refused: A view reads the column.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [table, columns, keys]
              properties:
                table: { type: string }
                columns: { type: array, items: { type: string } }
                keys: { type: array, maxItems: 10000, items: { type: array, items: { type: string } } }
                part_ids: { type: array, items: { type: string }, description: Staged parts whose keys are erased too. }
                base_version: { type: integer, description: The schema version at which the keys were selected. 409 if the table or a column was replaced since. }
            example: { table: refunds, columns: [reason], keys: [[r-1]] }
      responses:
        "200": { $ref: "#/components/responses/Erasure" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getErasure
      summary: Returns the progress of the last erasure.
      responses:
        "200": { $ref: "#/components/responses/Erasure" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/erasure/parts:
    post:
      operationId: stageErasurePart
      summary: Stores further keys for an erasure that starts within 10 minutes.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [table, keys]
              properties:
                table: { type: string }
                keys: { type: array, maxItems: 10000, items: { type: array, items: { type: string } } }
            example: { table: refunds, keys: [[r-2]] }
      responses:
        "200":
          description: The id for the part_ids of an erasure.
          content:
            application/json:
              schema:
                type: object
                required: [part_id]
                properties:
                  part_id: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/tables/{table}/load-fence:
    get:
      operationId: getLoadFence
      summary: Returns the value that changes with the first request of each compared load of a table.
      parameters:
        - { name: table, in: path, required: true, schema: { type: string }, example: orders }
      responses:
        "200":
          description: The value for Load-Fence, or null before the first load.
          content:
            application/json:
              schema:
                type: object
                required: [fence]
                properties:
                  fence: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }

  /v1/loads/{load_id}:
    get:
      operationId: getLoad
      summary: Returns the position of one of the caller's loads.
      parameters:
        - { name: load_id, in: path, required: true, schema: { type: string }, example: orders-2027-01 }
      responses:
        "200":
          description: The Load-Position of the last committed request, or null.
          content:
            application/json:
              schema:
                type: object
                required: [position]
                properties:
                  position: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sources:
    get:
      operationId: listSources
      summary: Lists the sources, with their state and lag.
      responses:
        "200":
          description: The sources of the current schema.
          content:
            application/json:
              schema:
                type: object
                required: [sources]
                properties:
                  sources: { type: array, items: { $ref: "#/components/schemas/Source" } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sources/{name}/resync:
    post:
      operationId: resyncSource
      summary: Starts a new copy of a source's tables, after which it streams.
      x-example-refused: The source must exist.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string }, example: shop }
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                absent_rows: { type: string, enum: [delete, keep], description: "What becomes of rows that the database lacks." }
            example: { absent_rows: delete }
      responses:
        "204": { description: The request is in the lake. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sources/{name}/verification:
    post:
      operationId: verifySource
      summary: Starts a comparison of every row with the database. GET /v1/sources reports its result.
      x-example-refused: The source must be streaming.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string }, example: shop }
      responses:
        "204": { description: The request is in the lake. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/kafka/skips:
    post:
      operationId: skipKafkaRecords
      summary: Lets a stopped Kafka partition pass the record, the deleted offsets or the recreation of its topic that stopped it.
      x-example-refused: The partition must have been consumed up to this offset.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [table, topic, partition, offset]
              additionalProperties: false
              properties:
                table: { type: string }
                topic: { type: string }
                partition: { $ref: "#/components/schemas/Count" }
                offset: { $ref: "#/components/schemas/Count" }
                skip_count: { type: integer, minimum: 0, default: 0, description: "How many stops at this offset were skipped before, as in the logged position." }
            example: { table: orders, topic: checkout, partition: 3, offset: 1234 }
      responses:
        "204": { description: The request is in the lake. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/rollups/{view}:
    get:
      operationId: queryRollup
      summary: Answers one query.
      parameters:
        - { name: view, in: path, required: true, schema: { type: string }, example: seller_daily_revenue }
        - name: filters
          in: query
          description: DIMENSION, or DIMENSION with .gte, .gt, .lte, .lt or .is_null. Repeated equalities are alternatives.
          style: form
          explode: true
          schema: { type: object, additionalProperties: { type: string } }
          example: { seller_id: "42", day.gte: "2027-01-01" }
        - name: group_by
          in: query
          description: Comma-separated dimensions to keep. The default is all; empty gives one total row.
          schema: { type: string }
          example: day,currency
        - name: measures
          in: query
          description: Comma-separated measures to return. The default is all. A measure that is not exact under group_by gets 400.
          schema: { type: string }
          example: order_count,net_cents
        - name: order_by
          in: query
          description: Comma-separated columns; a leading - is descending.
          schema: { type: string }
          example: -net_cents
        - { name: limit, in: query, schema: { $ref: "#/components/schemas/Count" }, example: 10 }
        - { name: offset, in: query, description: "The rows to omit first. Only for a table's current rows.", schema: { $ref: "#/components/schemas/Count" } }
        - name: min_snapshot
          in: query
          description: The session token. The answer is at this snapshot or later.
          schema: { $ref: "#/components/schemas/Count" }
          example: 1
        - { name: snapshot, in: query, description: The answer is at exactly this snapshot., schema: { $ref: "#/components/schemas/Count" } }
        - { name: tag, in: query, description: The answer is at the snapshot of this tag., schema: { type: string } }
        - { name: max_staleness_ms, in: query, description: A staler answer is refused with 503., schema: { $ref: "#/components/schemas/Count" }, example: 60000 }
        - { name: format, in: query, schema: { type: string, enum: [json, csv], default: json } }
      responses:
        "200":
          description: The rows at one snapshot.
          headers:
            Snapshot-Id: { $ref: "#/components/headers/SnapshotId" }
          content:
            application/json:
              schema:
                allOf: [{ $ref: "#/components/schemas/AnswerSnapshot" }, { $ref: "#/components/schemas/Result" }]
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/rollups/{view}/changes:
    get:
      operationId: getChanges
      summary: Lists the groups that differ between two snapshots, with their columns at the later one and then _deleted.
      parameters:
        - { name: view, in: path, required: true, schema: { type: string }, example: seller_daily_revenue }
        - { name: from_snapshot, in: query, required: true, schema: { $ref: "#/components/schemas/Count" }, example: 0 }
        - { name: to_snapshot, in: query, required: true, schema: { $ref: "#/components/schemas/Count" }, example: 1 }
        - name: filters
          in: query
          description: The filters of a query.
          style: form
          explode: true
          schema: { type: object, additionalProperties: { type: string } }
          example: { seller_id: "42" }
        - { name: group_by, in: query, schema: { type: string } }
        - { name: measures, in: query, schema: { type: string } }
        - { name: format, in: query, schema: { type: string, enum: [json, csv], default: json } }
      responses:
        "200":
          description: The changed groups, in the order of their dimensions.
          headers:
            Snapshot-Id: { $ref: "#/components/headers/SnapshotId" }
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/AnswerSnapshot"
                  - $ref: "#/components/schemas/Result"
                  - type: object
                    required: [from_snapshot_id]
                    properties:
                      from_snapshot_id: { $ref: "#/components/schemas/Count" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/caller:
    get:
      operationId: getCaller
      summary: Describes the caller, as the node derives it from the token.
      responses:
        "200":
          description: The caller.
          content:
            application/json:
              schema:
                type: object
                required: [role, subject, filter]
                properties:
                  role: { type: string, enum: [admin, writer, analyst, seller, metrics] }
                  subject: { type: string }
                  filter: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }

  /v1/views:
    get:
      operationId: listViews
      summary: Lists the views that the caller may read, in this node's schema.
      parameters:
        - { name: snapshot, in: query, description: Lists the views that a read of this snapshot uses., schema: { $ref: "#/components/schemas/Count" } }
      responses:
        "200":
          description: The views.
          content:
            application/json:
              schema:
                type: object
                required: [views]
                properties:
                  views:
                    type: array
                    items:
                      type: object
                      required: [name, dimensions, measures, shard_column, time_column, unit_column]
                      properties:
                        name: { type: string }
                        dimensions:
                          type: array
                          items:
                            type: object
                            required: [name, type]
                            properties:
                              name: { type: string }
                              type: { type: string }
                              utc_date_of:
                                description: The column of a table's current rows, which the caller may read, whose date in UTC this dimension is.
                                type: [object, "null"]
                                required: [table, column]
                                properties:
                                  table: { type: string }
                                  column: { type: string }
                        measures:
                          type: array
                          items:
                            type: object
                            required: [name, type, rule, has_unit]
                            properties:
                              name: { type: string }
                              type: { type: string }
                              rule: { type: string, enum: [sum, average, minimum, maximum, distinct_count, none] }
                              has_unit: { type: boolean }
                        shard_column: { type: [string, "null"] }
                        time_column: { type: [string, "null"] }
                        unit_column: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }

  /v1/queries:
    post:
      operationId: queryPage
      summary: Answers up to 1,000 queries at one snapshot, and with Accept text/event-stream again whenever the answer changes.
      parameters:
        - { name: Last-Event-ID, in: header, description: A subscription starts at this snapshot or later., schema: { $ref: "#/components/schemas/Count" } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [queries]
              additionalProperties: false
              properties:
                queries: { type: array, minItems: 1, maxItems: 1000, items: { type: string } }
                min_snapshot: { $ref: "#/components/schemas/Count" }
                snapshot: { $ref: "#/components/schemas/Count" }
                tag: { type: string }
                max_staleness_ms: { $ref: "#/components/schemas/Count" }
            example:
              min_snapshot: 1
              queries: ["seller_daily_revenue?seller_id=42&group_by=currency", "seller_daily_refunds?seller_id=42"]
      responses:
        "200":
          description: One result for each query.
          headers:
            Snapshot-Id: { $ref: "#/components/headers/SnapshotId" }
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/AnswerSnapshot"
                  - type: object
                    required: [results]
                    properties:
                      results: { type: array, items: { $ref: "#/components/schemas/Result" } }
            text/event-stream:
              schema:
                type: string
                description: Each event has the snapshot as its id and the JSON answer as its data. An event of type error has a problem, and is the last.
        default: { $ref: "#/components/responses/Problem" }

  /v1/sql:
    post:
      operationId: querySql
      summary: Answers one SELECT; see sql.md. A refusal of the SQL has its SQLSTATE in the Sql-State header.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [query]
              additionalProperties: false
              properties:
                query: { type: string, maxLength: 65536 }
                parameters: { type: array, items: { type: [string, integer, boolean, array, "null"] } }
                min_snapshot: { $ref: "#/components/schemas/Count" }
                snapshot: { $ref: "#/components/schemas/Count" }
                tag: { type: string }
                max_staleness_ms: { $ref: "#/components/schemas/Count" }
            example:
              query: SELECT currency, SUM(net_cents) FROM seller_daily_revenue WHERE seller_id = $1 GROUP BY 1
              parameters: [42]
      responses:
        "200":
          description: The rows.
          headers:
            Snapshot-Id: { $ref: "#/components/headers/SnapshotId" }
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/AnswerSnapshot"
                  - $ref: "#/components/schemas/Result"
        default: { $ref: "#/components/responses/Problem" }

  /v1/pins:
    post:
      operationId: createPin
      summary: Keeps a snapshot, by default the newest, queryable for a time.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                snapshot_id: { $ref: "#/components/schemas/Count" }
                ttl_seconds: { $ref: "#/components/schemas/TtlSeconds" }
            example: { ttl_seconds: 600 }
      responses:
        "201": { $ref: "#/components/responses/Pin" }
        "200": { $ref: "#/components/responses/Pin" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/pins/{pin_id}:
    parameters:
      - { name: pin_id, in: path, required: true, schema: { type: string } }
    put:
      operationId: renewPin
      summary: Restarts a pin's lifetime.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                ttl_seconds: { $ref: "#/components/schemas/TtlSeconds" }
            example: { ttl_seconds: 600 }
      responses:
        "200": { $ref: "#/components/responses/Pin" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deletePin
      summary: Releases a pin.
      responses:
        "204": { description: The pin is deleted. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/tags/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$" }, example: close-2027-01 }
    put:
      operationId: createTag
      summary: Names a snapshot, by default the newest, and keeps it until the tag is deleted.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                as_of: { $ref: "#/components/schemas/Time" }
                snapshot_id: { $ref: "#/components/schemas/Count" }
            example: {}
      responses:
        "201": { $ref: "#/components/responses/Tag" }
        "200": { $ref: "#/components/responses/Tag" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteTag
      summary: Deletes a tag.
      responses:
        "204": { description: The tag is deleted. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/tags:
    get:
      operationId: listTags
      summary: Lists the tags.
      responses:
        "200":
          description: Every tag.
          content:
            application/json:
              schema:
                type: object
                required: [tags]
                properties:
                  tags: { type: array, items: { $ref: "#/components/schemas/Tag" } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/snapshots:
    get:
      operationId: findSnapshot
      summary: Finds the last snapshot that was committed at or before a time.
      parameters:
        - { name: as_of, in: query, required: true, schema: { $ref: "#/components/schemas/Time" }, example: "2100-01-01T00:00:00Z" }
      responses:
        "200":
          description: The snapshot.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Snapshot" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/verifications:
    post:
      operationId: recordVerification
      summary: Stores the result of snaproll verify.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [snapshot_id, difference_count]
              additionalProperties: false
              properties:
                snapshot_id: { $ref: "#/components/schemas/Count" }
                difference_count: { $ref: "#/components/schemas/Count" }
            example: { snapshot_id: 1, difference_count: 0 }
      responses:
        "204": { description: The result is stored. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/schema:
    post:
      operationId: changeSchema
      summary: Applies DDL as one change. Sending the same request again has no further effect.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [base_version, ddl]
              additionalProperties: false
              properties:
                base_version: { $ref: "#/components/schemas/Count" }
                ddl: { type: string }
            example: { base_version: 0, ddl: ALTER TABLE orders ADD COLUMN channel VARCHAR }
      responses:
        "200": { $ref: "#/components/responses/Schema" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getSchema
      summary: Returns the schema, its changes and the state of each view.
      responses:
        "200": { $ref: "#/components/responses/Schema" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/plans/{view}:
    get:
      operationId: getPlan
      summary: Returns the plan of a view as text, whose form may change in any release.
      parameters:
        - { name: view, in: path, required: true, schema: { type: string }, example: seller_daily_revenue }
      responses:
        "200":
          description: The lines of the plan.
          content:
            application/json:
              schema:
                type: object
                required: [lines]
                additionalProperties: false
                properties:
                  lines: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/status:
    get:
      operationId: getStatus
      summary: Returns this node's view of the cluster.
      responses:
        "200":
          description: The nodes, the leader and the progress of each shard replica.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/placement:
    put:
      operationId: setReplicas
      summary: Changes the number of copies of each shard.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [replicas]
              additionalProperties: false
              properties:
                replicas:
                  oneOf:
                    - { type: integer, minimum: 1 }
                    - { type: string, pattern: "^(all|[1-9][0-9]*)$" }
            example: { replicas: 2 }
      responses:
        "200": { $ref: "#/components/responses/Placement" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getPlacement
      summary: Returns the shards of each serving node.
      responses:
        "200": { $ref: "#/components/responses/Placement" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/rebuild:
    post:
      operationId: startRebuild
      summary: Builds the key indexes and all views again from the events, unless that is running.
      description: 409 during a backfill, a split or an erasure.
      responses:
        "200": { $ref: "#/components/responses/Rebuild" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getRebuild
      summary: Returns the progress of the last rebuild.
      responses:
        "200": { $ref: "#/components/responses/Rebuild" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: cancelRebuild
      summary: Ends the running rebuild, if there is one.
      responses:
        "200": { $ref: "#/components/responses/Rebuild" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/upgrade:
    post:
      operationId: raiseFeatureLevel
      summary: Raises the lake's feature level to the highest that a member supports.
      description: 409 names the members and missing nodes that do not support that level.
      responses:
        "200":
          description: The levels are equal if no member supports a higher one.
          content:
            application/json:
              schema:
                type: object
                required: [previous_feature_level, feature_level]
                properties:
                  previous_feature_level: { $ref: "#/components/schemas/Count" }
                  feature_level: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/nodes/{node_id}/drain:
    parameters:
      - { name: node_id, in: path, required: true, schema: { type: string } }
    put:
      operationId: drainNode
      summary: Moves a node's buckets, shards and leadership to the others.
      responses:
        "200": { $ref: "#/components/responses/Drain" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: getDrain
      summary: Returns the progress of a drain.
      responses:
        "200": { $ref: "#/components/responses/Drain" }
        default: { $ref: "#/components/responses/Problem" }

  /metrics:
    get:
      operationId: getMetrics
      summary: Returns Prometheus metrics.
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /health/live:
    get:
      operationId: checkLiveness
      summary: Succeeds while the process serves HTTP.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Health" }
        default: { $ref: "#/components/responses/Problem" }

  /health/ready:
    get:
      operationId: checkReadiness
      summary: Succeeds while the node should get traffic.
      security: []
      parameters:
        - name: scope
          in: query
          description: Ignores the node's key buckets, and staleness that all nodes share.
          schema: { type: string, enum: [requests] }
      responses:
        "200": { $ref: "#/components/responses/Health" }
        default: { $ref: "#/components/responses/Problem" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, bearerFormat: JWT, description: Required if the node has a secret. }

  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Within 15 minutes, a request with the same key and body commits at most once.
      schema: { type: string, maxLength: 1024 }
    ContentEncoding:
      name: Content-Encoding
      in: header
      schema: { type: string, enum: [gzip] }

  headers:
    SnapshotId:
      description: The snapshot of the answer.
      required: true
      schema: { $ref: "#/components/schemas/Count" }

  responses:
    Erasure:
      description: The progress of the last erasure.
      content:
        application/json:
          schema:
            type: object
            required: [erasure_count, phase, phase_percent, queued_part_count, blocking_pin_ids]
            properties:
              erasure_count: { type: integer }
              phase: { type: string, enum: [key_index, event_files, replaced_files, complete] }
              phase_percent: { type: integer }
              queued_part_count: { type: integer, description: The parts that follow the running one. }
              blocking_pin_ids: { type: array, items: { type: string }, description: The pins that keep files with the erased values. }
    Schema:
      description: The newest schema that the node knows.
      content:
        application/json:
          schema:
            type: object
            required: [version, tables, views, checks, seller_views, changes, warnings]
            properties:
              version: { $ref: "#/components/schemas/Count" }
              tables:
                type: array
                items:
                  type: object
                  required: [name, columns]
                  properties:
                    name: { type: string }
                    columns:
                      type: array
                      items:
                        type: object
                        required: [name, type, nullable]
                        properties:
                          name: { type: string }
                          type: { type: string }
                          nullable: { type: boolean }
              views:
                type: array
                items:
                  type: object
                  required: [name, schema_version, state, backfill_percent, backfill_remaining_ms, first_snapshot_id, failure, dimensions, measures, replacement]
                  properties:
                    name: { type: string }
                    schema_version: { $ref: "#/components/schemas/Count" }
                    state: { type: string, enum: [ready, backfilling, restating, failed] }
                    backfill_percent: { type: integer, minimum: 0, maximum: 100 }
                    backfill_remaining_ms:
                      description: An estimate from the speed so far. Null unless a backfill has taken two steps and is unfinished.
                      type: [integer, "null"]
                      format: int64
                    first_snapshot_id: { type: [integer, "null"], format: int64 }
                    failure: { type: [string, "null"] }
                    replacement:
                      description: The view that is being built to take this one's name, or the last such view if it failed. It has the same fields.
                      type: [object, "null"]
                    dimensions:
                      type: array
                      items:
                        type: object
                        required: [name, type, nullable]
                        properties:
                          name: { type: string }
                          type: { type: string }
                          nullable: { type: boolean }
                    measures:
                      type: array
                      items:
                        type: object
                        required: [name, type, nullable, rule]
                        properties:
                          name: { type: string }
                          type: { type: string }
                          nullable: { type: boolean }
                          rule:
                            description: How the measure combines under a coarser group_by.
                            type: string
                            enum: [sum, average, minimum, maximum, distinct_count, none]
              checks:
                description: The CHECK constraints. One that failed its validation is listed until another takes its name.
                type: array
                items:
                  type: object
                  required: [table, name, condition, state, schema_version, backfill_percent, failure]
                  properties:
                    table: { type: string }
                    name: { type: string }
                    condition: { type: [string, "null"] }
                    state: { type: string, enum: [valid, not_valid, validating, failed] }
                    schema_version: { type: [integer, "null"], description: The version that started a validation which is running or has failed. }
                    backfill_percent: { type: integer, minimum: 0, maximum: 100 }
                    failure: { type: [string, "null"] }
              seller_views:
                description: The names of the views that are granted to the role seller.
                type: array
                items: { type: string }
              changes:
                description: The DDL of each version, from that of init on.
                type: array
                items:
                  type: object
                  required: [version, snapshot_id, ddl]
                  properties:
                    version: { $ref: "#/components/schemas/Count" }
                    snapshot_id: { $ref: "#/components/schemas/Count" }
                    ddl: { type: string }
              warnings: { type: array, items: { type: string } }
    Commit:
      description: The rows are durable.
      content:
        application/json:
          schema:
            type: object
            required: [snapshot_id, row_count]
            properties:
              snapshot_id: { $ref: "#/components/schemas/Count" }
              row_count: { $ref: "#/components/schemas/Count" }
              written_count: { type: integer, description: "With Load-On-Conflict, the rows that changed the table." }
              unchanged_count: { type: integer, description: "With Load-On-Conflict, the rows that the table had, or had a winning event for." }
              kept_count: { type: integer, description: "With Load-On-Conflict, the rows that `keep` dropped." }
    Pin:
      description: The pin holds its snapshot on every node.
      content:
        application/json:
          schema:
            type: object
            required: [pin_id, snapshot_id, expires_at]
            properties:
              pin_id: { type: string }
              snapshot_id: { $ref: "#/components/schemas/Count" }
              expires_at: { $ref: "#/components/schemas/Time" }
    Tag:
      description: The tag holds its snapshot on every node.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Tag" }
    Rebuild:
      description: The last rebuild.
      content:
        application/json:
          schema:
            type: object
            required: [phase, percent, start_snapshot_id, end_snapshot_id, failure]
            properties:
              phase: { type: string, enum: [none, key_indexes, views, complete, failed] }
              percent: { type: integer, minimum: 0, maximum: 100 }
              start_snapshot_id: { $ref: "#/components/schemas/Count" }
              end_snapshot_id: { type: [integer, "null"], format: int64, description: "Once it is complete, a snapshot from which on all views are the new ones." }
              failure: { type: [string, "null"] }
    Placement:
      description: The assigned shards that each node serves, and the copies yet to be restored or dropped.
      content:
        application/json:
          schema:
            type: object
            required: [replicas, shard_count, pending_copy_count, views, nodes]
            properties:
              replicas: { type: string, description: A number or "all". }
              shard_count: { $ref: "#/components/schemas/Count" }
              pending_copy_count: { $ref: "#/components/schemas/Count" }
              views:
                type: array
                items:
                  type: object
                  required: [name, shard_column, shard_column_type]
                  properties:
                    name: { type: string }
                    shard_column: { type: string }
                    shard_column_type: { type: string }
              nodes:
                type: array
                items:
                  type: object
                  required: [node_id, url, shard_ids]
                  properties:
                    node_id: { type: string }
                    url: { type: string }
                    shard_ids: { type: array, items: { $ref: "#/components/schemas/Count" } }
    Drain:
      description: What the node still holds.
      content:
        application/json:
          schema:
            type: object
            required: [node_id, complete, pending_bucket_count, pending_shard_count, leads]
            properties:
              node_id: { type: string }
              complete: { type: boolean }
              pending_bucket_count: { $ref: "#/components/schemas/Count" }
              pending_shard_count: { $ref: "#/components/schemas/Count" }
              leads: { type: boolean }
    Health:
      description: The check passed.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: { type: string }
              phase: { type: string, enum: [restoring, catching_up, warming_up], description: "Only from /health/live, on a node that is starting." }
    Problem:
      description: An RFC 9457 problem. After a 5xx, the outcome of a write is unknown.
      headers:
        Retry-After: { description: Seconds; on 429 and 503., schema: { type: integer } }
      content:
        application/problem+json:
          schema:
            type: object
            required: [type, title, status, code, detail]
            properties:
              type: { type: string }
              title: { type: string }
              status: { type: integer }
              code:
                type: string
                enum: [invalid_request, unauthenticated, forbidden, not_found, method_not_allowed, conflict, snapshot_expired, too_large, unprocessable, overloaded, internal, unavailable, view_overflow, view_failed, view_restating]
              detail: { type: string }

  schemas:
    Count: { type: integer, format: int64, minimum: 0 }
    Time: { type: string, format: date-time }
    TtlSeconds: { type: integer, minimum: 1, maximum: 604800, default: 600 }
    Snapshot:
      type: object
      required: [snapshot_id, committed_at]
      properties:
        snapshot_id: { $ref: "#/components/schemas/Count" }
        committed_at: { $ref: "#/components/schemas/Time" }
    AnswerSnapshot:
      allOf:
        - $ref: "#/components/schemas/Snapshot"
        - type: object
          required: [staleness_ms]
          properties:
            staleness_ms: { $ref: "#/components/schemas/Count" }
    Tag:
      allOf:
        - $ref: "#/components/schemas/Snapshot"
        - type: object
          required: [name, state, rebuild_percent]
          properties:
            name: { type: string }
            state: { type: string, enum: [ready, rebuilding] }
            rebuild_percent: { type: integer, minimum: 0, maximum: 100 }
    Result:
      type: object
      required: [columns, rows]
      properties:
        columns: { type: array, items: { type: string } }
        rows:
          type: array
          description: A sum can exceed 64 bits; parse numbers as big decimals.
          items: { type: array, items: { type: [string, number, boolean, "null"] } }
    Source:
      type: object
      required: [name, state, error, lag_ms, retained_log_bytes, read_row_count, node_id, snapshot_id, resource_prefix, verification]
      properties:
        name: { type: string }
        state: { type: string, enum: [copying, streaming, stopped] }
        error: { type: [string, "null"], description: "Why it stopped, or why it makes no progress." }
        lag_ms: { $ref: "#/components/schemas/Count" }
        retained_log_bytes: { $ref: "#/components/schemas/Count" }
        read_row_count: { $ref: "#/components/schemas/Count" }
        node_id: { type: [string, "null"], description: "The node that reads it." }
        snapshot_id: { $ref: "#/components/schemas/Count" }
        resource_prefix: { type: string, description: "Begins the names of its slots and publication." }
        verification:
          type: [object, "null"]
          required: [request_snapshot_id, result]
          properties:
            request_snapshot_id: { $ref: "#/components/schemas/Count" }
            result:
              type: [object, "null"]
              required: [snapshot_id, row_count, kept_row_count, difference_count, differences, error]
              properties:
                snapshot_id: { $ref: "#/components/schemas/Count" }
                row_count: { $ref: "#/components/schemas/Count" }
                kept_row_count: { $ref: "#/components/schemas/Count" }
                difference_count: { $ref: "#/components/schemas/Count" }
                differences: { type: array, items: { type: string } }
                error: { type: [string, "null"] }
    Status:
      type: object
      required: [lake_id, node_id, leader_id, upstream_id, committed_snapshot_id, visible_snapshot_id, oldest_retained_snapshot_id, last_verification, nodes, shards]
      properties:
        lake_id: { type: string }
        node_id: { type: string }
        leader_id: { type: [string, "null"] }
        lake_available: { type: boolean, description: "False while no live node that may lead can read and write the lake." }
        feature_level: { $ref: "#/components/schemas/Count" }
        upstream_id: { type: [string, "null"], description: "The node that feeds this one, if this one only serves." }
        committed_snapshot_id: { $ref: "#/components/schemas/Count" }
        visible_snapshot_id: { type: [integer, "null"], format: int64 }
        oldest_retained_snapshot_id: { $ref: "#/components/schemas/Count" }
        last_verification:
          type: [object, "null"]
          required: [outcome, snapshot_id, difference_count, reported_at]
          properties:
            outcome: { type: string, enum: [equal, mismatch] }
            snapshot_id: { $ref: "#/components/schemas/Count" }
            difference_count: { $ref: "#/components/schemas/Count" }
            reported_at: { $ref: "#/components/schemas/Time" }
        sources:
          type: array
          items:
            type: object
            required: [name, state, lag_ms, retained_log_bytes]
            properties:
              name: { type: string }
              state: { type: string, enum: [copying, streaming, stopped] }
              lag_ms: { $ref: "#/components/schemas/Count" }
              retained_log_bytes: { $ref: "#/components/schemas/Count" }
        nodes:
          type: array
          items:
            type: object
            required: [node_id, url, roles, region, live, drained]
            properties:
              node_id: { type: string }
              url: { type: string }
              roles: { type: array, items: { type: string, enum: [ingest, merge, serve] } }
              region: { type: string }
              live: { type: boolean }
              drained: { type: boolean }
              max_feature_level: { $ref: "#/components/schemas/Count" }
        missing_node_ids:
          description: Nodes that were removed without a drain, until each returns or is drained.
          type: array
          items: { type: string }
        stopped_kafka_partitions:
          description: Up to 100 of each node, whose log has the errors.
          type: array
          items:
            type: object
            required: [node_id, position]
            properties:
              node_id: { type: string }
              position:
                description: The body of POST /v1/kafka/skips.
                type: object
                required: [table, topic, partition, offset, skip_count]
                properties:
                  table: { type: string }
                  topic: { type: string }
                  partition: { $ref: "#/components/schemas/Count" }
                  offset: { $ref: "#/components/schemas/Count" }
                  skip_count: { $ref: "#/components/schemas/Count" }
        shards:
          type: array
          items:
            type: object
            required: [shard_id, node_id, snapshot_id]
            properties:
              shard_id: { $ref: "#/components/schemas/Count" }
              node_id: { type: string }
              snapshot_id: { type: integer, format: int64 }
