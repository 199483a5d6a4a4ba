# A MySQL cascade into the row that is being updated left a wrong row

**Found by** an independent tester.

**Symptom.** A `BEFORE UPDATE` trigger deleted an order's cart, whose foreign key is `ON DELETE SET NULL`. The database had NULL, the lake kept the cart, and the source went on streaming. A function in `SET` and `ON UPDATE CASCADE` did the same.

**Cause.** The binlog is wrong. MySQL 9.6 logs the cascade's update, and then the outer update with both images from before the cascade. InnoDB keeps the cascade's value. The source read only the key of an old image, so it did not see the contradiction.

**Options.** Refusing such triggers would miss functions and `ON DUPLICATE KEY UPDATE`, and refuse many harmless ones. Merging the outer update's changed columns into the cascade's row would be a guess about InnoDB.
A table of each statement's rows would need heap in proportion to it; `ChangeBuffer` already has every key of a transaction, on disk.

**Fix.** If a foreign key cascades into a mapped table, an update's old image is read whole. If it differs from the key's last row in the buffer, or in the overlay of a copy, the source copies again by itself.

**Cost.** Such a source decodes and buffers each updated row twice; that was not timed. Each such statement costs a copy.

**Test.** `MySqlTriggerTest.copiesAfterACascadeIntoTheRowThatIsBeingUpdated`.
