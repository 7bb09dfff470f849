/** Working under the embedding site's content security policy and its frame's permissions. */

/** Why the player cannot work on this page, as a sentence for whoever runs the site. */
export class Blocked extends Error {}

/** Says that the site's policy lacks a source in a directive. */
export const policyLacks = (source: string, directive: string) =>
  `This site's content security policy must allow ${source} in ${directive}.`;

/** Calls `listener` with each origin that the policy keeps this page or worker from connecting to. */
export function onForbiddenOrigin(listener: (origin: string) => void, signal?: AbortSignal): void {
  const onViolation = (event: SecurityPolicyViolationEvent) => {
    if (event.disposition === "enforce" && event.effectiveDirective === "connect-src") {
      listener(event.blockedURI.split("/", 3).join("/"));
    }
  };
  addEventListener("securitypolicyviolation", onViolation, { signal });
}

/** Whether the site or the frame is known to withhold a feature. Only Chromium tells. */
export function isWithheld(feature: string): boolean {
  const { featurePolicy } = document as { featurePolicy?: { allowsFeature(it: string): boolean } };
  return featurePolicy?.allowsFeature(feature) === false;
}

const UNCHANGED = { createHTML: (html: string) => html, createScriptURL: (url: string) => url };
let ownTypes: typeof UNCHANGED | undefined;

/** Marks the player's own markup and workers as Trusted Types. No user's text may pass through it. */
export function trusted(): typeof UNCHANGED {
  type Factory = { createPolicy(name: string, rules: typeof UNCHANGED): typeof UNCHANGED };
  const { trustedTypes } = globalThis as { trustedTypes?: Factory };
  try {
    ownTypes ??= trustedTypes?.createPolicy("panorelay", UNCHANGED) ?? UNCHANGED;
  } catch {
    // A site may limit the names of policies, and yet accept plain strings.
    ownTypes = UNCHANGED;
  }
  return ownTypes;
}

export const UNTRUSTED = /* @__PURE__ */ policyLacks("panorelay", "trusted-types");
