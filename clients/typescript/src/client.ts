import { Region, type ClientOptions } from "./region.js";
import { asList } from "./replies.js";
import type { Bytes } from "./request.js";
import { Sender } from "./sender.js";
import { Session } from "./session.js";
import { Past } from "./tokens.js";

/**
 * A set of connections to one region. One is enough for a process.
 *
 * A call goes to a node that holds its key. If that node fails, or is slower than usual, the call also goes to another.
 * Every write carries a ONCE id, so it takes effect once however often it is sent. Every attempt carries the whole
 * token: the client fails rather than give an answer that is older than the session.
 */
export class Client {
  private constructor(private readonly region: Region) {}

  static async connect(options: ClientOptions): Promise<Client> {
    const region = new Region(options);
    try {
      await region.open();
    } catch (error) {
      region.close();
      throw error;
    }
    return new Client(region);
  }

  /** Starts a session that has seen whatever the tokens name. */
  session(...tokens: (string | null | undefined)[]): Session {
    const session = new Session<string>(new Sender(this.region, new Past(), {}));
    session.merge(...tokens);
    return session;
  }

  /** The number of a key's shard, as the change feed names it. */
  shardOf(key: Bytes): number {
    return this.region.routes.shardOf(key);
  }

  /** The time by some node's clock. */
  async time(): Promise<Date> {
    const [seconds, microseconds] = asList(await this.region.execute({ words: ["TIME"] }));
    return new Date(Number(seconds) * 1000 + Number(microseconds) / 1000);
  }

  /** Ends the connections, which lets the process exit. Calls in progress fail with CLOSED, or writes with UNKNOWN. */
  close(): void {
    this.region.close();
  }
}
