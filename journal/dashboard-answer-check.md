# A page trusts its answer, not the catalog

**Problem.** Four wrong figures had one cause: a page chose and read its columns by `GET /v1/views`, which is cached for 15 s, describes the newest schema of whichever node answered, and says nothing of a tag.

## Columns

| option | result |
| --- | --- |
| A shorter cache, or a catalog request with each answer | Not built. The two requests still race, and tags stay wrong. |
| `GET /v1/views?tag=` | Not built. It solves only tags, and a node of the previous release ignores the parameter during an upgrade. |
| Name the measures in each query, so that the node refuses | Not enough: it misses a changed type and an added dimension. It is done too, [for another reason](dashboard-inexact-measure.md). |
| Each query declares what its page reads, and `fetchPage` checks the answer | Chosen. No row reaches a page by another path. A mismatch reloads the catalog and tries again at once. |

Finance needs no catalog at all: its table has the columns of its answer.

## A day's orders

A seller cannot read a view's definition, so the page cannot know which rows count.

| option | result |
| --- | --- |
| Add the filter `status=placed` | Not built. It is silently wrong for any other condition, and normalized.sql does not limit its statuses. |
| Page with `offset` and a pin | Not built. A pin is a commit for each click, counts toward the caller's limit, and the page would never see the sum of all rows. |
| Read the day once with its figure, and compare | Chosen. It tries all rows and the rows that are not cancelled, and lists the set whose count and sum equal the figure. |

The cost is one answer for the whole day. [Current rows](current-rows.md) measured 0.9 s on the node for a day of 294,000 rows; in the browser, a day of 100,000 rows took 3.5 s from the click, in one run on an overloaded machine.
