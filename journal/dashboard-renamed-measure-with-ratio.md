# Finance had no figures for a view with a renamed measure and a ratio

- **Found by** an independent tester.
- **Symptom.** Finance showed a 400 instead of totals, for good at a tag.
- **Cause.** After the refusal of the usual measures it asked for all, and a ratio has no value by currency.
- **Fix.** It then asks for the measures that the node's refusal names as exact.
- **Test.** `DashboardSchemaTest.financeHasTheExactMeasuresOfAViewWithARenamedOneAndARatio`.
- **Cost.** One more request for each refresh of such a view.
