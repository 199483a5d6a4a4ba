/** The explorer's chart. Only the bars' lengths are floating point; a tooltip has the exact value. */

import { getElementOfType } from "./dom.js";

const { Chart } = /** @type {typeof import("chart.js")} */ (Reflect.get(globalThis, "Chart"));

/** The labels beside the bars get at most half of the width. */
const WIDTH_PIXELS_PER_LABEL_CHARACTER = 24;
const TICK_FORMAT = new Intl.NumberFormat(undefined, {
  notation: "compact",
  maximumSignificantDigits: 6,
});

/** @typedef {{ label: string, value: number | null, text: string }} Bar */

/** @type {import("chart.js").Chart<"bar", (number | null)[], string> | undefined} */
let chart;

/**
 * @param {Bar[]} bars
 * @param {boolean} isByTime times run from left to right, and other labels from top to bottom
 */
export function renderExploreChart(bars, isByTime) {
  const style = getComputedStyle(document.documentElement);
  const color = style.getPropertyValue("--muted");
  Chart.defaults.font.family = style.fontFamily;
  const indexAxis = isByTime ? "x" : "y";
  const maxLength = isByTime ? 32 : Math.floor(innerWidth / WIDTH_PIXELS_PER_LABEL_CHARACTER);
  const labels = bars.map(({ label }) =>
    label.length > maxLength ? `${label.slice(0, maxLength)}…` : label,
  );
  if (chart?.options.indexAxis !== indexAxis) {
    chart?.destroy();
    chart = new Chart(getElementOfType("explore-chart", HTMLCanvasElement), {
      type: "bar",
      data: { datasets: [{ data: [], borderRadius: 3, maxBarThickness: 56 }] },
      options: { indexAxis, maintainAspectRatio: false, animation: false },
    });
  }
  chart.data.labels = labels;
  chart.data.datasets[0].data = bars.map(({ value }) => value);
  chart.data.datasets[0].backgroundColor = style.getPropertyValue("--net");
  chart.options.interaction = { mode: "index", axis: indexAxis, intersect: false };
  chart.options.scales = {
    [indexAxis]: {
      grid: { display: false },
      ticks: { color, maxRotation: 0, autoSkip: isByTime, autoSkipPadding: 24 },
    },
    [isByTime ? "y" : "x"]: {
      border: { display: false },
      grid: { color: style.getPropertyValue("--border") },
      ticks: {
        color,
        maxRotation: 0,
        maxTicksLimit: 6,
        callback: (value) => TICK_FORMAT.format(Number(value)),
      },
    },
  };
  chart.options.plugins = {
    legend: { display: false },
    tooltip: {
      padding: 10,
      displayColors: false,
      callbacks: { label: (item) => bars[item.dataIndex].text },
    },
  };
  chart.tooltip?.setActiveElements([], { x: 0, y: 0 });
  chart.update();
}
