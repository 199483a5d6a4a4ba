# Two conditions that no node can observe are requirements

**Problem.** Two known issues stayed open through several fixes: another program overwrites the lake's log, and a node's clock is wrong. Each had tests that were expected to fail.

A node is a function of its inputs: the store's bytes, its peers' messages, and its clocks. If two histories give it the same inputs and need different outputs, every algorithm is wrong in one of them.

**A foreign writer.** History 1: a lake is copied, the copy ends, and a node starts on it. History 2: the same, but the copying program runs again an hour later. Until that hour the store has the same bytes in both, and
the original's nodes are unreachable in both. History 1 is a move or a restore, so the node must acknowledge commits. It therefore acknowledges them in history 2, where the program then replaces their log entries without a condition.
The cause lies in the node's future. A node can only [detect the loss afterwards](replica-overwrites-commits.md), and it does.

**A wrong clock.** History 1: a lone node is down for two days, and restarts with a right clock. History 2: it is down for ten seconds, and restarts with its clock two days ahead. The log, the wall clock and the new process's
monotonic clock are the same. The first must tag two days, and the second none. A second clock, a peer's or the store's, does not decide it: "A is right, after a downtime of d, and B is behind by d" and "B is right, without
a downtime, and A is ahead by d" give equal readings. A majority of three decides only if a majority is right, which is the same requirement in a weaker form.

| option | result |
| --- | --- |
| More evidence: [the store's clock, votes](lone-wrong-clock.md), [read-backs](replica-overwrites-commits.md) | Built, and kept. Each moved the pair of equal histories, and removed none |
| Refuse whenever the histories are ambiguous | Every restart after a downtime, and every move of a lake, would wait for an operator, who makes the same mistake there |
| State both in the deployment guide | Chosen. No code is added |

The five tests that were expected to fail asserted the second history of such a pair, while other tests assert the first. No implementation can pass both, so they were deleted.
