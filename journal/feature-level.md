# Every release decides an entry alike

Release 1 ignores unknown JSON fields, took the views of a schema change from the SQL parser, and refused proposals by compiled-in limits. So a new field,
a parser upgrade or a changed limit would each have let two nodes derive different states from one log, silently.

## Fencing

| option | result |
| --- | --- |
| A level field in the entry | Release 1 ignores it. |
| Raise the level once every member has reported support | Allows a rolling upgrade, but the new release must also speak the old peer protocol and write the old derived files, and both were changing. |
| The level is the envelope's version, from the first entry on | Chosen. Release 1 already refuses another version. |

`FeatureLevelTest` ran the release 1 binary as the leader beside a new node. The new node took over; the old one answered 503 to writes, kept answering at its
last snapshot, became unready and could not restart. It does not exit, because it takes the entry for a failed read. It goes on believing that
it leads and runs maintenance, which is as safe as for a paused leader. An unknown level is now an unchecked exception, so that no retry loop hides it.

Limits could have been constants of a level, but nothing would have stopped a later edit. They are now data in the log. Entries of level 1 have no list of
views, so a frozen scan of each statement's first words supplies it.

## DDL that only a warm node could compile

With release 1, a view of 950 `OR` terms was refused nine times and accepted at the tenth attempt; after that no node started. Compiled frames
are smaller than interpreted ones, and the parser's `toString` recurses once for each term.

- Limits are counted on tokens, before the parser runs, and only for new DDL. Checking stored DDL would have locked out the damaged lake.
- The compiler has its own 64 MiB stack, and flattens `AND` and `OR` chains, so evaluation needs no stack for each term.
- Skipping dropped views was rejected: a restarted merge node would omit their changes from an old snapshot, and a serving node that had not seen the drop
  would answer from them. Views are compiled on first use instead, which only a replay of their time causes.

I expected JSqlParser to backtrack exponentially in nested expressions. It does not: 22 shapes at 64 levels each parsed in at most 0.12 s (busy machine).
The exponential cost was in DuckDB, which checks each new view: the test case with 15 nested `BETWEEN`s took 521 s, and the other 13 shapes under 1 s at their
limits (busy machine). So the operand of `BETWEEN` counts 8 times, which allows 5.
