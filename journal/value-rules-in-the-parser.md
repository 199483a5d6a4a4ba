# Mappings move values, and the parser judges them

**Problem.** Nine wrong rows had one cause: a [mapped `load`](load-filled-in-defaults.md) and a [mapped topic](kafka-mapping-emptied-columns.md) had their own copies of the rules for defaults, deletes, names and numbers, and the copies differed from `RowBuilder`.

**Decision.** A mapping renames and converts what an option names, and hands everything else to the node's parser as it was written.

| how `load` sends a row that lacks a column | result |
| --- | --- |
| Every column as CSV, with the loader's copy of the default | The former design. It cannot follow `SET DEFAULT`. |
| A CSV marker for an omitted field | Rejected: a new protocol, which a node of the previous release would store as text. |
| A new chunk whenever the columns change | Rejected: JSON that omits NULLs would commit a few rows at a time. |
| JSON Lines for every file | Not built: it repeats the names in each row of CSV and Parquet, whose columns are fixed. |
| **CSV of the file's columns; JSON Lines for JSON** | Chosen. A JSON value also keeps its type, so the loader's check of types is gone. |

A CSV row ends with `_deleted`, which is never empty. So the node does not skip a row of NULLs as blank, and the loader's own check of keys is gone too.
For topics, the check of former names moved into the parser (`FormerNames`), and numbers are copied as text.

One million rows of six fields, with `--rename` and `--skip-unknown`, into one node; four alternating runs on a busy machine, including the command's start:

| file | before | after |
| --- | --- | --- |
| CSV | 3.2, 2.1, 2.4, 2.9 s | 2.1, 2.1, 3.2, 2.7 s |
| JSON Lines | 2.9, 2.9, 3.0, 2.9 s | 3.1, 2.8, 3.0, 2.6 s |

The difference is within the noise. Parquet was not timed.

**Test.** `IngestPathsTest` sends seeded random rows through the parser of HTTP bodies, three kinds of load and two kinds of topic, under eight schema changes that follow the load's start. It runs the loader and the partition's reader without a network. The former code fails at seed 3.

Reading the parser for it showed one more difference: the fast scanner called an integer of over 18 digits a float, so a `VARCHAR` refused it, while Jackson's path stored it. Both store it now.

**What remains.** `load --skip-unknown` decides which names are unknown when it starts, so a column that is added during the run is not filled. `--rename` to a `BIGINT` version also converts times, as documented.
