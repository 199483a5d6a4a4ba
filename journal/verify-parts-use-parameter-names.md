# `verify` reported a false mismatch for a column named `limit`

An independent tester verified 260,000 current rows whose first column is `limit`, on two nodes with one replica, and got 259,999 differing groups. With `offset` or `tag`, the node refused the request.

## Cause

`verify` downloads a large answer in parts, and wrote a part's equality as `NAME=value`. For such a column that is the parameter, and the filter is `NAME.eq`.

## Fix

`View.formatEqualityFilter` names that filter, for the node and for `verify`.

Test: `AnswerPartsTest.filtersCurrentRowsByAColumnWithTheNameOfAParameter`.

## Cost

None.
