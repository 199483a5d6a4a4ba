# Finance read a tag with today's schema

**Found by** an independent tester, in Chromium.

**How it showed.** At a tag, Net was $0.00 for 34178233, the refunds were missing, or the page said that the lake lacks the view. A tag from before the refunds view hid the refunds of the next tag too.

**Cause.** The catalog of the newest schema chose the queries, and kept a refusal for 15 s whatever its tag.

**Fix.** Finance asks for both views at its snapshot, and builds its columns from the answer. A measure with another name is shown under that name, as stored. A tag in a source's gap, which is answered at its companion, no longer counts as "created while it was loading"; that was found by reading, and has no test.

**Test.** `DashboardSchemaTest.financeHasTheColumnsOfItsSnapshot`, `aTagKeepsViewsThatWereRenamedDroppedOrReplaced`, `aTagWithoutRefundsDoesNotHideThoseOfALaterTag`.

**Cost.** Without the refunds view, each poll has one refused request more.
