/** What a page can read of a token without its key. */

import { claimsOf } from "./room/ticket";

/** When a token expires, in milliseconds since 1970, if it can be read. */
export function expiryOf(token: string | null): number | undefined {
  const { exp } = claimsOf(token);
  return exp && 1000 * exp;
}
