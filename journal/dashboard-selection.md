# Figures that outlived their selection

Release 1 guaranteed that a screen came from one answer, but not that it still belonged to the page around it. Each case was
reproduced in Chromium with release 1's dashboard files before it was fixed; `DashboardSelectionTest` has them.

| case | cause | fix |
| --- | --- | --- |
| After sign-out, Back showed the seller's revenue, also under the next seller's name | Sign-out reloaded one document. The tab's earlier documents stayed in the back/forward cache. | A document empties itself on `pagehide`, and reloads when it is restored. |
| The figures stayed on the screen while sign-out reloaded the page | Only the reload removed them. | Sign-out empties the document first. |
| The previous seller's figures stood under the new title, in grey, until the answer came | They were kept to avoid a flicker. | They are hidden. The cards keep their size. |
| A download had the previous seller, tag, range or currency | A button kept the closure of the last render. | A click waits for the current selection's screen, which lists its exports. |
| A download that was under way made the button ignore the click for the next seller | It had no abort signal. | A navigation cancels it, and says so. |
| A tag's totals changed at midnight | A relative range ended today. | It ends on the UTC day of the tag's commit. |
| The yen axis read 1M, 2M, 2M, 3M | The currency's zero decimals applied to the compact number. | Ticks have up to four decimals. |

## Options not taken

- `Cache-Control: no-store` asks the browser not to cache the page, which is the browser's policy and not a guarantee. Clearing in
  `pageshow` alone leaves the figures in the cached document.
- Disabling the button while a selection loads would lose the common click: pressing it is what commits the typed seller id.
- Defaulting to all time at a tag would leave the other relative ranges moving. The date in a daily tag's name does not exist for
  other tags. The commit's day costs one more round trip, since the finance view now lists the tags before it sends its queries.

## A wrong guess

Chromium was expected to restore form values on Back, so that a picker would disagree with the URL and the figures. A test of the range
and currency pickers passed on release 1, so nothing was changed.
