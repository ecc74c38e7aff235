/** How many tokens one request may carry. */
export const MAX_MERGED = 16;
/** Tokens come from cookies and other untrusted places, so their number and length are bounded. */
export const MAX_HELD = 1024;
const MAX_LENGTH = 64;
/**
 * Takes the place of all the tokens of a session that has passed a bound. No node accepts it,
 * so neither the session nor its export can act on less than it was given.
 */
export const OVERFLOW = "overflow";
/** The most tokens that `coverOf` keeps if none has an era. Eras can add two. */
const MAX_COVER = 6;

export const EVERYWHERE = 0b111;

export function joinTokens(tokens: readonly string[]): string {
  return tokens.length === 0 ? "-" : tokens.join(",");
}

/** Whether some text could be a token, and so is safe in a header. */
export function wellFormed(token: string): boolean {
  return /^[\w-]{1,64}$/.test(token);
}

// A token of version 2 has its version, a bit for each region that holds all of it, a timestamp for each, and a MAC.
const decoded = Buffer.alloc(39);
/** Means that the top byte of each timestamp is one of an era's, least significant first. */
const ERA_MARK = 0x40;

/**
 * Has a bit for each region in which some joined tokens wait for no other region's writes.
 * It is only a hint for the choice of a connection, so a token of an unknown form costs nothing but time in a cut.
 */
export function atHomeIn(joined: string): number {
  let regions = EVERYWHERE;
  for (const token of joined.split(",")) {
    if (token.length !== 52) continue;
    const size = decoded.write(token, "base64url");
    if (size !== decoded.length || decoded[0] !== 2) continue;
    let writers = 0;
    for (let region = 0; region < 3; region++) {
      if (decoded.readInt32BE(2 + 8 * region) | decoded.readInt32BE(6 + 8 * region)) writers |= 1 << region;
    }
    const hasOneWriter = (writers & (writers - 1)) === 0;
    if (writers !== 0) regions &= decoded.readUInt8(1) | (hasOneWriter ? writers : 0);
  }
  return regions;
}

/**
 * Picks a few of some tokens that together name all that they name. A merge takes the latest timestamp of each region
 * and the latest era, so only the tokens that have those matter. As in a merge, those that were set aside are kept apart.
 * Of two that name the same it picks the later in the list.
 * It checks no signature, so a forged token can displace a real one.
 */
export function coverOf(tokens: readonly string[]): { cover: string[]; unknown: string[] } {
  const best = new Map<number, { token: string; rank: string }>();
  const unknown: string[] = [];
  for (const token of tokens) {
    if (token.length !== 52 || decoded.write(token, "base64url") !== decoded.length || decoded[0] !== 2) {
      unknown.push(token);
      continue;
    }
    let fields = [2, 10, 18].map((at) => decoded.toString("hex", at, at + 8));
    if (decoded.readUInt8(1) & ERA_MARK) {
      const era = fields.reduce((lower, time) => time.slice(0, 2) + lower, "");
      fields = [...fields.map((time) => `00${time.slice(2)}`), era];
    }
    const aside = decoded.readUInt8(1) & 0x80;
    for (const [field, value] of fields.entries()) {
      const rank = value + fields.join("");
      if (rank >= (best.get(aside + field)?.rank ?? "")) best.set(aside + field, { token, rank });
    }
  }
  return { cover: [...new Set(Array.from(best.values(), ({ token }) => token))], unknown };
}

/** Keeps an HTTP request's session ready for its response, which cannot wait for a node. */
export class Tidier {
  underWay = 0;
  /** Whether a call has brought back a token. */
  answered = false;
  /** Whether concurrent calls have left several tokens. */
  forked = false;
  /** Whether a call has acted on only part of the tokens. */
  leftOut = false;
  /** Set once a call has failed with BADTOKEN. */
  bad: string[] | undefined;
  /** Whether the response has taken the session's tokens. */
  headersSent = false;
  /** Whether the handler carries the token from then on. */
  streaming = false;

  /** Whether the user's next request could miss what the session sees from now on. */
  get tooLateForCookies(): boolean {
    return this.headersSent && !this.streaming;
  }
}

/** All that a session has written and seen. It holds tokens side by side, because only a node can merge them. */
export class Past {
  /** Distinct. The array is replaced and never changed, so a call can keep the one that it sent. */
  tokens: readonly string[] = [];
  /**
   * Those of the tokens that nodes gave this session, oldest first. Only they are sure to be good, and so can stand in
   * for each other. They outlast an overflow.
   */
  issued: readonly string[] = [];
  /** Whether a call has failed with BADTOKEN. */
  rejected = false;
  /** Set while a node is merging the tokens that concurrent calls have left. */
  shortening: Promise<void> | undefined;
  /** Set if the session is an HTTP request's. */
  tidier: Tidier | undefined;
  /** At most this many of the tokens came from outside. The calls under way bound the rest. */
  private given = 0;

  get overflowed(): boolean {
    return this.tokens.includes(OVERFLOW);
  }

  /** Takes joined tokens from outside. */
  add(joined: string): void {
    const held = new Set(this.tokens);
    for (const [token] of joined.matchAll(/[^,]+/g)) {
      if (token === "-" || held.has(token)) continue;
      held.add(token);
      this.given++;
      if (token.length > MAX_LENGTH || this.given > MAX_HELD || held.has(OVERFLOW)) {
        this.tokens = [OVERFLOW];
        return;
      }
    }
    this.tokens = [...held];
  }

  /**
   * Joins the tokens that a call began with to those that concurrent calls have got since. The region may have lost
   * their writes meanwhile. A token from after that would cover theirs, so only a node may join the two.
   */
  forRetry(sent: readonly string[]): string {
    const all = [...new Set(sent.concat(this.issued))];
    return joinTokens(all.length <= MAX_MERGED ? all : sent);
  }

  /**
   * Swaps some tokens for those that a node gave for them. Any that came meanwhile stay, unless others cover them.
   * That takes no node, so it holds however a call ends.
   */
  replace(sent: readonly string[], received: readonly string[]): void {
    if (this.tokens === sent) {
      this.tokens = this.issued = received;
    } else {
      const replaced = new Set(sent.concat(received));
      this.tokens = this.tokens.filter((token) => !replaced.has(token)).concat(received);
      this.issued = this.issued.filter((token) => !replaced.has(token)).concat(received);
    }
    if (this.issued.length > MAX_COVER) {
      const { issued } = this;
      const { cover, unknown } = coverOf(issued);
      const spare = issued.filter((token) => !cover.includes(token) && !unknown.includes(token));
      this.tokens = this.tokens.filter((token) => !spare.includes(token));
      this.issued = cover;
    }
    this.given = Math.min(this.given, this.tokens.length);
  }
}
