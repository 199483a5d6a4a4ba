# `SELECT *` exchanged a view's columns

An independent tester read `SELECT * FROM top_products` by position, and got the rank where the view declares the sum.

## Cause

SQL presented a view in the order of its storage: the dimensions, and then the measures.

## Fix

`DeclaredColumns` takes the order from the view's text. A tile's star, the engine's catalog and `COPY` use it, and the readers of the engine's parse tree map a position to its column.
The HTTP API names its columns, and keeps its order.

Test: `ColumnUnitTest.answersWithinOneUnitInTheDeclaredOrder`, and `ViewDifferenceTest`.

## Cost

A node binds a view's text on its first `SELECT *`, and all views' when the engine first gets the catalog. A positional reader of a view that declares a measure before a dimension must change.
