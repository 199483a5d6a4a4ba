/** The bar chart. Only the bars' heights are floating point; a tooltip formats the exact sum. */

import { getElementOfType } from "./dom.js";
import {
  createMoneyFormatter,
  formatCount,
  formatDay,
  formatShortDay,
  getMeasure,
} from "./format.js";

const { Chart } = /** @type {typeof import("chart.js")} */ (Reflect.get(globalThis, "Chart"));
const SERIES = /** @type {const} */ ([
  { label: "Net", column: "net_cents", colorProperty: "--net" },
  { label: "Refunded", column: "refund_cents", colorProperty: "--refunded" },
]);

/** @type {import("chart.js").Chart<"bar", number[], string> | undefined} */
let chart;

/**
 * @param {string[]} days every day of the range
 * @param {import("./api.js").Row[]} rows those of the days with orders
 * @param {string} currency
 * @param {(day: string) => HTMLAnchorElement | undefined} findLink returns what a bar opens
 */
export function renderChart(days, rows, currency, findLink) {
  const rowsByDay = new Map(rows.map((row) => [row.day, row]));
  const formatMoney = createMoneyFormatter(currency);
  const formatTick = createMoneyFormatter(currency, {
    notation: "compact",
    // The currency's own digits would round a tick of ¥1.5M to ¥2M.
    maximumFractionDigits: 4,
    trailingZeroDisplay: "stripIfInteger",
  });
  const style = getComputedStyle(document.documentElement);
  const color = style.getPropertyValue("--muted");
  Chart.defaults.font.family = style.fontFamily;

  chart ??= new Chart(getElementOfType("chart", HTMLCanvasElement), {
    type: "bar",
    data: {
      datasets: SERIES.map(({ label }) => ({
        label,
        data: [],
        borderRadius: 3,
        maxBarThickness: 56,
      })),
    },
    options: { maintainAspectRatio: false, animation: false },
  });
  chart.data.labels = days;
  for (const [index, { column, colorProperty }] of SERIES.entries()) {
    const dataset = chart.data.datasets[index];
    dataset.data = days.map((day) => Number(rowsByDay.get(day)?.[column] ?? 0n));
    dataset.backgroundColor = style.getPropertyValue(colorProperty);
  }
  chart.options.interaction = { mode: "index", intersect: false };
  chart.options.onClick = (_, [bar]) => findLink(days[bar?.index])?.click();
  chart.options.onHover = (_, [bar], { canvas }) => {
    canvas.style.cursor = findLink(days[bar?.index]) ? "pointer" : "";
  };
  chart.options.scales = {
    x: {
      stacked: true,
      grid: { display: false },
      ticks: {
        color,
        maxRotation: 0,
        autoSkipPadding: 32,
        sampleSize: 12,
        callback: (index) => formatShortDay(days[Number(index)]),
      },
    },
    y: {
      stacked: true,
      border: { display: false },
      grid: { color: style.getPropertyValue("--border") },
      ticks: {
        color,
        precision: 0,
        maxTicksLimit: 6,
        callback: (value) => formatTick(BigInt(value)),
      },
    },
  };
  chart.options.plugins = {
    legend: { display: false },
    tooltip: {
      padding: 10,
      boxPadding: 4,
      callbacks: {
        title: ([item]) => formatDay(item.label),
        label: (item) => {
          const { label, column } = SERIES[item.datasetIndex];
          return `${label}: ${formatMoney(getMeasure(rowsByDay.get(item.label), column))}`;
        },
        footer: ([item]) =>
          `Orders: ${formatCount(getMeasure(rowsByDay.get(item.label), "order_count"))}`,
      },
    },
  };
  // An update computes the tooltip again only if the pointer is still among the bars.
  chart.tooltip?.setActiveElements([], { x: 0, y: 0 });
  chart.update();
}
