import { createHash, randomUUID } from "node:crypto";

/** Starts the ids that a client makes up, in every language. A caller can have one only from an UNKNOWN. */
const OWN_MARK = "~once~";
const BITS = 8 << 20;

export function newOnceId(): string {
  return OWN_MARK + randomUUID();
}

function bitsOf(id: string): number[] {
  const sum = createHash("sha256").update(id).digest();
  return [0, 4, 8].map((at) => sum.readUInt32LE(at) % BITS);
}

/**
 * The ids of callers' own making with which a write has ended in UNKNOWN. Time settles no write, so it forgets none.
 * It is a Bloom filter of one MiB, and errs only by turning a refusal into UNKNOWN.
 */
export class Doubts {
  private bytes: Buffer | undefined;

  add(id: string): void {
    if (id.startsWith(OWN_MARK)) return;
    this.bytes ??= Buffer.alloc(BITS / 8);
    for (const bit of bitsOf(id)) this.bytes[bit >> 3] = this.bytes.readUInt8(bit >> 3) | (1 << (bit & 7));
  }

  include(id: string): boolean {
    if (id.startsWith(OWN_MARK)) return true;
    const bytes = this.bytes;
    return bytes !== undefined && bitsOf(id).every((bit) => bytes.readUInt8(bit >> 3) & (1 << (bit & 7)));
  }
}
