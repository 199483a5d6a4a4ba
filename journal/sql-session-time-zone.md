# A SQL session follows its time zone

**Problem.** The zone of the start-up message was ignored, while `SET TIME ZONE` refused the same value. pgJDBC sends the JVM's zone on every
connection, so `hour::date = '2027-01-05'` summed the day of UTC, without a warning. Start-up, `SET`, `SHOW` and ParameterStatus each had a list of names of their own.

## Options

| option | result |
| --- | --- |
| Refuse every zone but UTC | No JVM outside UTC could connect. Not built. |
| Send each statement that depends on the zone to the engine | `day > CURRENT_DATE - 30` is a common tile. It would take the engine's 14 to 27 ms instead of 0.2 ms, and all sellers of a node share 2 engines. Not built. |
| Apply the JDK's rules in tiles | The JDK's database differs from PostgreSQL's ([outdated rules](zone-outdated-rules.md)) and has no POSIX forms, so a tile and the engine would disagree. Not built. |
| Resolve every zone in an engine at start-up | The first connection would wait for an engine to start, or for a busy one, and a platform without PostgreSQL could not serve tiles to such a JVM. Not built. |
| Read a zone's offsets from the engine when a statement first needs one | Chosen. |

## Decision

- A plan does not depend on the zone: a literal without an offset is compiled as a local time, and each execution has the zone of its Parse message. So the plan cache needs no other key.
- The engine finds the transitions from 1900 to 2100 by sampling each day and bisecting. A conversion without a known offset throws the error that already passes a tile to the
  engine. No analysis decides whether a statement depends on the zone, so no such analysis can be wrong.
- IANA names and pgJDBC's `GMT-09:00` are accepted without an engine. The engine decides every other spelling, once for each node.
- The node implements four of PostgreSQL's rules: the offset of a skipped or repeated local time, the order of an interval's months, days and time, which units of `date_trunc` keep the offset, and the text of an offset.
- `Setting` is the one table. A name that it lacks is refused.

## Measurements

`pgbench -M prepared -c 8`, one node, tiles of 30 groups, three alternating runs of 3 s. The machine had a load average of 78 on 32 cores, so differences under 20% are noise.

| tiles/s | release 3, UTC | UTC | Asia/Tokyo |
| --- | --- | --- | --- |
| `day >= '2026-12-01'` | 49,016; 53,782; 53,578 | 49,526; 54,093; 61,195 | 52,222; 54,490; 52,099 |
| `day >= CURRENT_DATE - 40` | 52,643; 59,917; 47,873 | 55,221; 58,485; 54,707 | 55,249; 48,583; 57,463 |

Tiles of the first row started no engine. The first statement that needed offsets took 1.2 s, with the engine's start, and that of a further zone 45 to 62 ms.

## What was not obvious

- A comparison of a `timestamp` dimension with an instant is not always a range: in New York, both 02:30 and 03:30 of 10 March 2024 are 07:30 UTC. Beside a transition the condition stays in the engine.
- `NULLIF(timestamp, timestamptz)` converted its first operand there and back, which is the identity only without transitions.
- Wrong guess: that the name which `SHOW` returns can be assigned again. PostgreSQL names `INTERVAL '1 hour 1 second'` `<+01:00:01>-01:00:01`, and refuses that name as a zone with leap seconds. The comparison with PostgreSQL found it.
- A POSIX rule can change the offset twice within a day, which daily samples miss. Such a zone gets no offsets.
- The engine folds time functions while it plans, so a `set_config` among other expressions would act later than in PostgreSQL. Only a `SELECT` of nothing but its calls is followed.
- PostgreSQL reads a prepared statement's literals in the zone of its Parse message, until something invalidates its plan. The first version used the zone of each execution, which gave psycopg another total once it had prepared a repeated statement. Now the connection's statement keeps the zone, and the engine gets a `SET` between its Parse and Bind. The node keeps that zone after a schema change too, where PostgreSQL takes the current one.

**Tests.** `PostgresTimeZoneTest`, the zones that `PostgresDifferentialTest` draws, and `PostgresClientsTest`. In one further run, tiles and the engine agreed on 100 random times in each of the engine's 599 zones.
