# What the log stores of a view

**Problem.** The log stored only DDL, so every release had to compile it alike. A planner makes choices (the order of joins, the columns of each arrangement), and stored state depends on them. They must not be repeated.

| option | verdict |
| --- | --- |
| Text, and a planner that is frozen for each `ddl_version` | Every improvement would keep the old planner alive. |
| Typed formulas, and evaluators built from them | The cleanest, but it splits the expression compiler in two, and the rules of types must stay frozen anyway for the DDL of earlier releases. Not built. |
| **The relational plan, with resolved expression trees** | Chosen. Nodes bind it with the one expression compiler. |

- Expressions are flat postfix lists. Nested JSON would reach Jackson's depth limit of 500 before the documented 200 levels.
- A view of one table has no stored plan. It leaves no choice, and every manifest holds all schema changes: a lake at its limit of 400,000 tokens would add megabytes to each.
- The recompute does not use the plan. `View.formula` compiles the declaration over all columns of its tables, so a wrong pushdown or join order shows as a difference.
- Arrangement ids are global and never reused, so that views can share one later. Today each view has its own, because backfills run one view at a time, and a shared arrangement would need one coverage.
