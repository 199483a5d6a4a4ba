# A rebuild gave all sellers 403

**Found by** an independent tester of release 4.

**Symptom.** A table that no view read was created, with `seller_id` and the key `product_id`. After the next rebuild, a granted view that joined `products` refused every seller, even after `DROP TABLE` and another rebuild.

**Cause.** A refresh computed the isolation again from all tables, the dropped ones included, and did not check the grant.

**Fix.** A replacement with the same query keeps the isolating dimensions of its plan, and dropped tables do not count. Refusing the `CREATE TABLE` was the alternative, but that table changes nothing that the view shows. Only a new column of the view's own tables [ends its isolation](grant-outlives-its-conditions.md).

**Tests.** `ViewDependencyTest.aTableThatAViewDoesNotReadKeepsItsSellers` and `aDroppedTableMakesNoTableASellersOne`, `DamagedSchemaTest.findsAGrantedViewThatARebuildHasClosed`.

**Cost.** None.
