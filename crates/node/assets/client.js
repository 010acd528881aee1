// Reads the node's API.

const REQUEST_TIMEOUT_MS = 5000;

/** Its message is meant for the operator. */
export class RequestError extends Error {
  constructor(message, isTokenInvalid = false) {
    super(message);
    this.isTokenInvalid = isTokenInvalid;
  }
}

/** An scid can exceed 2^53, so it keeps its digits as a string. */
const preserveScid = (key, value, context) =>
  key.endsWith("scid") && value !== null ? (context?.source ?? String(value)) : value;

export async function fetchJson(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null));
  let response, body;
  try {
    response = await fetch(`v1/${path}?${query}`, {
      headers: { Authorization: `Bearer ${sessionStorage.token}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    body = JSON.parse(await response.text(), preserveScid);
  } catch (error) {
    const cause = error.name === "TimeoutError" ? "It may be paused or overloaded." : "It may have stopped.";
    throw new RequestError(`The node does not answer. ${cause}`);
  }
  if (response.status === 401) {
    throw new RequestError("The node does not accept this token. It belongs to another node, or was revoked.", true);
  }
  if (body.code === "not_primary") {
    const partner = response.headers.get("sablewire-partner");
    throw new RequestError(`This process is not the primary of its pair.${partner ? ` Try ${partner}.` : ""}`);
  }
  if (!response.ok) throw new RequestError(`The node reports: ${body.message}.`);
  return body;
}

/** The forwards of the node or of one outgoing channel over time. It asks again only for the newest intervals. */
export class Series {
  /** The last one is still in progress. */
  intervals = [];
  #loadedAtMs = -Infinity;

  constructor(range, scid) {
    Object.assign(this, { range, scid });
  }

  async refresh() {
    const { intervalMs, intervalCount } = this.range;
    const [nowMs, maxCount] = [Date.now(), intervalCount + 1];
    const count = Math.min(Math.ceil(Math.abs(nowMs - this.#loadedAtMs) / intervalMs) + 2, maxCount);
    const parameters = { interval_ms: intervalMs, interval_count: count, outgoing_scid: this.scid };
    const { intervals } = await fetchJson("fees/series", parameters);
    const earlier = this.intervals.filter((interval) => interval.start_ms < intervals[0].start_ms);
    // A step of the node's clock breaks the sequence.
    const isContinuous = earlier.at(-1)?.start_ms === intervals[0].start_ms - intervalMs;
    this.intervals = [...(isContinuous ? earlier : []), ...intervals].slice(-maxCount);
    this.#loadedAtMs = this.intervals.length === maxCount ? nowMs : -Infinity;
  }
}
