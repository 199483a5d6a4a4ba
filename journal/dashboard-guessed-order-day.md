# A day listed the orders of another day

- **Found by** an independent tester, in two forms: a renamed time column behind another timestamp, and a view by the day in New York.
- **Symptom.** With equal prices, the page listed another day's order without a note. Otherwise it gave a false cause.
- **Cause.** The page guessed the column by name or position, and assumed UTC. The wrong guess of the [design](dashboard-answer-check.md) was that an equal count and sum prove equal rows.
- **Fix.** The node follows a `DATE` dimension through the view's declaration to a table's column, and reports it as `utc_date_of` if every step keeps the date in UTC. Without it, a day has no link. The page asks for the views of the figure's snapshot, since a view may have been replaced. Notes no longer name a zone.
- **Tests.** `DashboardOrdersTest.aDayHasTheRowsOfTheColumnThatItsViewReads` and `aLocalDayHasNoListOfOrders`. The tester's script for the local day clicks the link, so a copy ran that requires that there is none.
- **Cost.** A view by local day has no list, nor has a node of release 4 during an upgrade. Opening a day is one more request. The first `GET /v1/views` binds the text of each view with a date over a table with current rows; that was not timed.

| option | result |
| --- | --- |
| Report the table's `time_column` | Not built. The view may read another column. |
| Report the zone, and compute a local day's bounds in the browser | Not built. The browser's zone rules may differ from those that the lake stores. |
| Report only a proven UTC date | Chosen. |

The view's condition, seller and currency are still checked only by count and sum.
