# One relay held up the webhook

- **Found by** an independent test of the clients (clients-6).
- **How it showed.** The posting relay alone lost its way to the back end, and no event came for 150 s.
- **Cause.** It renewed its lease for as long as it failed.
- **Fix.** After four failures it lets the lease lapse for 7 s.
- **Test.** `a_node_whose_posts_keep_failing_lets_another_post`.
