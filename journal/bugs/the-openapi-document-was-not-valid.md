# The OpenAPI document was not valid

**Found by.** an independent test that followed the guides as a new user (user-4).

**How it showed.** Validators and generators of clients refused it. It also allowed numbers and names that the server refuses, and lacked `/api/metrics` and the webhook.

**Cause.** No response for a success had the description that OpenAPI requires. The tests checked answers against the document, and nothing checked the document.

**Fix.** One function completes the document, so a new handler cannot forget the description. Fields have their ranges.

**Test.** `openapi.test.ts` has a third party's validator check it against the published schema, and tries the ends of a new call's ranges on the server.
