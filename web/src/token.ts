/** What a page can read of a token without its key. */

/** When a token expires, in milliseconds since 1970, if it can be read. */
export function expiryOf(token: string | null): number | undefined {
  try {
    const claims = String(token?.split(".")[1]).replaceAll("-", "+").replaceAll("_", "/");
    return 1000 * JSON.parse(atob(claims)).exp;
  } catch {
    return undefined;
  }
}
