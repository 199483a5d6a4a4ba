# The dashboard

The dashboard has to keep the guarantees in a browser, where numbers are doubles, responses arrive in any order and text can
become markup. It also must not add Node.js to the build, which needs only a JDK.

## Sources and the chart library

A bundler needs Node.js at build time, or a generated file in the repository. So the sources are ES modules that the browser
loads as they are, TypeScript checks their JSDoc types, and Chart.js comes from its WebJar (209 KB before gzip). No other library
was built for comparison. `index.html` preloads every module to avoid a chain of requests, and the node takes its list of files
from those references, so there is one list.

The files are served under a hash of their content instead of with an `ETag`. That needs no conditional requests, and a page
never combines modules of two versions. The cost is a failed page load when two requests reach different versions.

## Money

- `JSON.parse` hands a reviver the source text of a number, which becomes a `BigInt`. `Intl.NumberFormat` formats the string
  `18446744073709551617E-2` exactly, so the page has no decimal arithmetic of its own.
- The browser's number of decimals for a currency is that of everyday prices, not the ISO 4217 minor unit: IQD would be off by a
  factor of 1,000. The node writes the JDK's table into the page instead.
- For an unknown code, two decimals would be a guess, so the page shows the stored integer.

## Order

One loop polls, and a navigation aborts it, so a delayed response has no code left to render it. A cache or proxy could still
replay an old answer, so the page compares snapshot ids as well. The highest id survives a reload in `sessionStorage`. Its key
includes a hash of the lake id: otherwise a second `demo` on the same port would get 503 for a snapshot of the first.

The default currency and seller depend on the data. The page asks for them, writes them into the URL and loads again, instead of
combining two answers on one screen. That costs one or two more round trips on the first visit.

## Demo data

The demo used the benchmark's stream: 555 orders a day of history and 172 new orders a second, all for today. By that arithmetic,
today's bar is 19 times the others after a minute, and the history has no refunds. `DemoEvents` spreads history and live events
over 180 days with growth and a weekly cycle, and gives today 1% more of the live ones, so the chart keeps its shape.
The first version printed the URL after the history's commit but before it was visible, and its first tiles showed 0 orders.

## Speed

[The measurements](../docs/dashboard.md#speed) depend more on the range than on the lake: for a seller, 365 days instead of 30
doubled a refresh, and 50 times the orders added a quarter.

The guess that the collapsed table of days caused this was wrong. Filling it only while it is open changed the main thread's CPU
time for a 365-day refresh of the demo's data from 48, 50 and 54 ms to 46, 50 and 53 ms (alternating runs of 5 refreshes), so that
change was dropped. The remainder is presumably Chart.js, but was not profiled.

## What the screenshots changed

- A sum of 20 digits wrapped in the middle of a digit group. A tile's font size now follows the length of its text.
- A stale page differed only by a small label and grey tiles. It now has a notice too.
- On a phone, the finance table cut amounts off without a sign that it scrolls. It now has a shadow at that edge.
- An axis showed `$0.8`.
