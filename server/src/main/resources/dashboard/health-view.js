/** The cluster as the answering node sees it. */

import { fetchStatus } from "./api.js";
import { getElement, renderTable, setText } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Status } from "./api.js" */

/** @type {Record<string, import("./dom.js").Cell>} */
const SOURCE_STATES = {
  copying: { text: "Copying", tone: "warning" },
  streaming: { text: "Streaming", tone: "good" },
  stopped: { text: "Stopped", tone: "bad" },
};

/** After a pause of its own, a node has no evidence of the lake until its next request succeeds. */
const MIN_LAKE_OUTAGE_MILLIS = 3_000;

/** @type {number | null} */
let outageStartMillis = null;

/** @type {import("./app.js").View} */
export const healthView = {
  sectionId: "health-section",
  refreshMillis: 1_000,

  formatTitle: () => "Cluster health",

  async loadScreen(_route, signal) {
    const status = await fetchStatus(signal);
    outageStartMillis = status.lake_available ? null : (outageStartMillis ?? performance.now());
    const warning = isRestoring(status, status.node_id) ? "Restoring" : null;
    return { snapshot: null, warning, render: () => renderStatus(status) };
  },
};

/**
 * @param {Status} status
 * @param {string} nodeId
 */
function isRestoring(status, nodeId) {
  return !status.shards.some((shard) => shard.node_id === nodeId);
}

/** @param {Status} status */
function renderStatus(status) {
  const liveCount = status.nodes.filter((node) => node.live).length;
  const visibleId = status.visible_snapshot_id;
  const missingIds = status.missing_node_ids;
  const unreachableIds = [
    ...status.nodes.filter((node) => !node.live).map((node) => node.node_id),
    ...missingIds,
  ];
  const restoringIds = status.nodes
    .filter(
      (node) => node.roles.includes("serve") && !node.drained && isRestoring(status, node.node_id),
    )
    .map((node) => node.node_id);
  const stoppedNames = status.sources
    .filter((source) => source.state === "stopped")
    .map((source) => source.name);
  const self = status.nodes.find((node) => node.node_id === status.node_id);
  if (!self || (status.leader_id === null && restoringIds.includes(status.node_id))) {
    setText(
      "health",
      `${status.node_id} is starting, and does not know the cluster's state yet`,
      "warning",
    );
  } else if (
    outageStartMillis !== null &&
    performance.now() - outageStartMillis < MIN_LAKE_OUTAGE_MILLIS
  ) {
    setText("health", `${status.node_id} is checking its connection to the lake`, "warning");
  } else if (!status.lake_available) {
    setText("health", "The lake is unreachable or refuses writes: nothing can commit", "bad");
  } else if (status.leader_id === null) {
    setText("health", "No leader: writes wait for a failover", "bad");
  } else if (visibleId === null) {
    setText("health", "A shard has no live replica", "bad");
  } else if (stoppedNames.length > 0) {
    setText("health", `Stopped sources: ${stoppedNames.join(", ")}`, "bad");
  } else if (unreachableIds.length > 0) {
    setText("health", `Unreachable nodes: ${unreachableIds.join(", ")}`, "warning");
  } else if (restoringIds.length > 0) {
    setText("health", `No shards yet on ${restoringIds.join(", ")}`, "warning");
  } else {
    setText("health", "All members are live", "good");
  }
  setText(
    "health-detail",
    `As seen by ${status.node_id}. A node that has left is listed until it returns or is drained.`,
  );
  setText("live-nodes", `${liveCount} of ${status.nodes.length + missingIds.length}`);
  setText("committed-snapshot", formatCount(status.committed_snapshot_id));
  setText("visible-snapshot", visibleId === null ? "None" : formatCount(visibleId));
  setText("oldest-snapshot", formatCount(status.oldest_retained_snapshot_id));

  const shardsByNodeId = Map.groupBy(status.shards, (shard) => shard.node_id);
  const cells = status.nodes.map((node) => {
    const shards = shardsByNodeId.get(node.node_id) ?? [];
    // A node's shards share one snapshot, which may be newer than the answering node knows.
    const lag = shards.length > 0 ? status.committed_snapshot_id - shards[0].snapshot_id : null;
    return [
      node.node_id,
      describeState(node, status.leader_id),
      node.roles.join(", "),
      node.url,
      formatCount(shards.length),
      lag === null ? "–" : formatCount(lag > 0n ? lag : 0n),
    ];
  });
  for (const nodeId of missingIds) {
    cells.push([nodeId, { text: "Missing", tone: "bad" }, "–", "–", "0", "–"]);
  }
  renderTable("node-table", cells, "No members");
  renderSources(status.sources);
}

/** @param {Status["sources"]} sources */
function renderSources(sources) {
  getElement("source-card").hidden = sources.length === 0;
  const cells = sources.map((source) => [
    source.name,
    SOURCE_STATES[source.state],
    formatCount(source.lag_ms),
    formatCount(source.retained_log_bytes),
  ]);
  renderTable("source-table", cells, "No sources");
}

/**
 * @param {Status["nodes"][number]} node
 * @param {string | null} leaderId
 * @returns {import("./dom.js").Cell}
 */
function describeState(node, leaderId) {
  if (!node.live) {
    return { text: "Unreachable", tone: "bad" };
  }
  if (node.drained) {
    return { text: "Drained", tone: "warning" };
  }
  return { text: node.node_id === leaderId ? "Leader" : "Live", tone: "good" };
}
