# One seller's refusal was shown for another seller

- **Found by** an independent tester.
- **Symptom.** After an analyst had opened a seller whose refunds overflow, the next seller's card had that 409 for 17 s.
- **Cause.** A card's refusal was cached with the catalog, by the view's name alone.
- **Fix.** A refusal is kept only for its URL, and for 3 s.
- **Test.** `DashboardSchemaTest.aRefusalIsNotShownForAnotherSelection`.
- **Cost.** While a card is refused, its page subscribes again up to every 3 s instead of every 15 s.
