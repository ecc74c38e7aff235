import type { Dialer } from "./connection.js";
import { TidemarkError } from "./errors.js";
import { Node } from "./node.js";
import { asList, asPairs, asText } from "./replies.js";
import type { Bytes, WireReply } from "./request.js";

const SLOTS = 16384;

// For CRC-16/XMODEM.
const CRC_TABLE = Uint16Array.from({ length: 256 }, (_, index) => {
  let sum = index << 8;
  for (let bit = 0; bit < 8; bit++) sum = (sum << 1) ^ (sum & 0x8000 ? 0x1021 : 0);
  return sum;
});

/** Hashes a key as Redis Cluster does. If the key has a {tag}, only the tag counts. */
function slotOf(key: Bytes): number {
  const bytes = typeof key === "string" ? Buffer.from(key) : key;
  const opened = bytes.indexOf(0x7b);
  const closed = opened < 0 ? -1 : bytes.indexOf(0x7d, opened);
  const tagged = closed > opened + 1;
  const end = tagged ? closed : bytes.length;
  let sum = 0;
  for (let index = tagged ? opened + 1 : 0; index < end; index++) {
    sum = ((sum << 8) & 0xffff) ^ CRC_TABLE[(sum >> 8) ^ bytes[index]!]!;
  }
  return sum % SLOTS;
}

/** Which nodes hold each shard. Stale routes cost time but never correctness, since any node takes any key. */
export class Routes {
  /** Each shard's, with its leader first. */
  readonly holders: Node[][] = [];
  readonly nodes: Node[];
  private readonly lastSlots: number[] = [];

  /** Reads a reply to CLUSTER SHARDS, and keeps what is known of each node. */
  constructor(shards: WireReply[], known: Node[], dialer: Dialer) {
    const byAddress = new Map(known.map((node) => [node.address, node]));
    for (const entry of shards) {
      const shard = asPairs(entry);
      const holders: Node[] = [];
      for (const holder of asList(shard.nodes).map(asPairs)) {
        const named = new Node(dialer, asText(holder.endpoint), Number(holder.port));
        const node = byAddress.get(named.address) ?? named;
        byAddress.set(node.address, node);
        holders.push(node);
      }
      if (holders.length === 0) throw new TidemarkError("ERR", "the node's reply to CLUSTER SHARDS is malformed");
      this.holders.push(holders);
      this.lastSlots.push(Number(asList(shard.slots)[1]));
    }
    this.nodes = [...new Set(this.holders.flat())];
  }

  shardOf(key: Bytes): number {
    const slot = slotOf(key);
    let low = 0;
    let high = this.lastSlots.length - 1;
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.lastSlots[middle]! < slot) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
