# The explorer's form applied the previous route's filters

**Found by** a developer, as a rare failure of `DashboardViewsTest.choosesAndFiltersAViewWithoutAnInexactValue` on a busy machine.

**How it showed.** After Back from a refused filter, a choice in "Group by" brought that filter back.

**Cause.** The form was filled only once the catalog had loaded, and a refusal discards the cached catalog.

**Fix.** A navigation fills the form at once, from the views that it last showed.

**Test.** `DashboardSelectionTest.theExplorersFormHasTheValuesOfARouteThatIsStillLoading`, which delays the catalog.

**Cost.** None.
