import { createHash } from "node:crypto";
import { coverOf } from "./tokens.js";

/** How many tokens the responses of one group set before they begin to replace each other's. */
const FREE_OVERLAPS = 4;
/** A cookie is removed by so many of the next responses that move on, since responses may arrive out of order. */
const MAX_OUTDONE = 6;
// All groups are forgotten at either of these, which costs a few cookies. The time keeps a group from handing out
// a token long after its signing key has been retired.
const MAX_GROUPS = 1 << 14;
const FORGOTTEN_MS = 30_000;

/**
 * Keeps the responses to requests that overlap from leaving a cookie each. Such requests bring the same cookies,
 * and so form a group. A response sets tokens that cover its group's, and removes the earlier ones.
 *
 * It removes only what it covers, so no order of arrival loses a token. A group must be one browser's,
 * since a stranger's token could have her refused in a cut.
 */
export class Overlaps {
  private since = performance.now();
  /** The tokens that each has set, oldest first. */
  private readonly groups = new Map<string, string[]>();

  /** Takes the tokens that a response is about to set, which must have come from a node. */
  join(group: string, tokens: string[]): { set: string[]; outdone: string[] } {
    const { cover: own, unknown } = coverOf(tokens);
    if (own.length === 0) return { set: unknown, outdone: [] };
    if (this.groups.size >= MAX_GROUPS || performance.now() - this.since > FORGOTTEN_MS) {
      this.groups.clear();
      this.since = performance.now();
    }
    const key = createHash("sha256").update(group).digest("base64");
    const earlier = this.groups.get(key) ?? [];
    const all = [...earlier.filter((token) => !own.includes(token)), ...own];
    if (all.length <= FREE_OVERLAPS) {
      this.groups.set(key, all);
      return { set: [...own, ...unknown], outdone: [] };
    }
    const { cover } = coverOf(all);
    const outdone = earlier.filter((token) => !cover.includes(token)).slice(-MAX_OUTDONE);
    this.groups.set(key, [...outdone, ...cover]);
    return { set: [...cover, ...unknown], outdone };
  }
}
