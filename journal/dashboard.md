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

[The measurements](#render-times) depend more on the range than on the lake: for a seller, 365 days instead of 30
doubled a refresh, and 50 times the orders added a quarter.

The guess that the collapsed table of days caused this was wrong. Filling it only while it is open changed the main thread's CPU
time for a 365-day refresh of the demo's data from 48, 50 and 54 ms to 46, 50 and 53 ms (alternating runs of 5 refreshes), so that
change was dropped. The remainder is presumably Chart.js, but was not profiled.

## What the screenshots changed

- A sum of 20 digits wrapped in the middle of a digit group. A tile's font size now follows the length of its text.
- A stale page differed only by a small label and grey tiles. It now has a notice too.
- On a phone, the finance table cut amounts off without a sign that it scrolls. It now has a shadow at that edge.
- An axis showed `$0.8`.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Freshness

All figures on the screen come from one `POST /v1/queries`, so from one snapshot. The page repeats it 1 s after each answer
(3 s in the finance view), and not while its tab is hidden. It sends the highest snapshot id that the tab has seen as
`min_snapshot`, across reloads too, and discards an older answer. Only a tag shows an older snapshot.

The age beside the snapshot id is an upper bound: the answer's `staleness_ms` plus the time since the request was sent.

| label | meaning |
| --- | --- |
| Live | The age is at most 10 s. |
| Stale | The age is above 10 s. The tiles turn grey. |
| Unreachable | The last request failed or took 8 s. The last answer stays, and its age grows. |
| Retrying, No data | The last request was refused or its answer discarded; a notice gives the reason. |

### Amounts

Sums are parsed from the JSON text as `BigInt` and formatted without floating point, so they are exact at any size. Only the
bars' heights, the axis and percentages are rounded. The decimal point follows the currency's ISO 4217 minor unit in the node's JDK:

| `currency` | stored | shown in `en-US` |
| --- | --- | --- |
| `USD`, `usd` | 1234567 | $12,345.67 |
| `JPY` | 1234567 | ¥1,234,567 |
| `KWD` | 1234567 | KWD 1,234.567 |
| Any other text | 1234567 | 1,234,567 minor units |

The page needs a current browser, and is tested in Chromium. One that cannot read a number's JSON text reports an error instead
of rounding a sum above 2^53.

### Tokens

The static files need no token and hold no data of the lake. On a node with a [secret](../docs/security.md), the page asks for a token,
keeps it in the tab's `sessionStorage`, and sends it only in the `Authorization` header. When the token expires or the user signs
out, the page drops it and all figures. A page also drops its figures when the tab leaves it, and reloads after Back or Forward.

The content security policy allows scripts, styles and requests from the page's own origin only, forbids framing, and makes
assigning markup to the document an error. Behind a proxy, forward `/`, `/dashboard/` and `/v1/`; they may share a path prefix.
The files are cached under a hash of their content, so during a rolling upgrade a page load that spans two versions fails and must
be repeated.

### Render times

Milliseconds in headless Chromium without a GPU, against one node that commits up to ten times a second. The browser and the node shared
6 vCPUs of an AMD EPYC that other work overloaded, so the figures are high. The first render starts at the navigation, with an empty
cache (range of 3 loads). A refresh runs from the request to the updated document (median and maximum of 9).

| view | first render, 100,000 orders of 200 sellers | refresh | first render, 5,000,000 orders of 60,000 sellers | refresh |
| --- | --- | --- | --- | --- |
| Seller, 30 days | 244 to 542 | 39, 48 | 641 to 1,192 | 49, 96 |
| Seller, 365 days | 384 to 540 | 76, 141 | 817 to 932 | 92, 177 |
| Marketplace, 30 days | 430 to 699 | 51, 93 | 1,023 to 1,274 | 96, 172 |
| Marketplace, 365 days | 467 to 728 | 84, 116 | 1,016 to 1,348 | 113, 205 |
| Finance, all time | 402 to 611 | 46, 79 | 415 to 919 | 47, 92 |

```sh
./mvnw -q -pl acceptance test -Dtest=DashboardBenchmark && cat acceptance/target/surefire-reports/*DashboardBenchmark-output.txt
```

### Development

The sources are plain ES modules with JSDoc types in `server/src/main/resources/dashboard`, and the chart library is
[Chart.js](https://www.chartjs.org/) from its WebJar, so the build needs no Node.js. A new file must be named in `index.html`,
or the node does not serve it.

```sh
npm --prefix server ci && npm --prefix server run check    # Prettier, ESLint and TypeScript
./mvnw -pl acceptance test -Dtest='Dashboard*Test'         # skipped without chromium and chromedriver on the PATH
```

Each test leaves a screenshot in `acceptance/target/runs/browser-*`.
