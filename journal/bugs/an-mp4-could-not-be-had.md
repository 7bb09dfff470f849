# An MP4 could not be downloaded

Found by independent tests of the pages (pages-1), the guides (user-2) and unusual setups (reports-5, reports-13).

**How it showed.** *Download* got 404 on the owner's page of every relay but the one that had made the file. With `--links-url`, the file's URL led to 127.0.0.1. Behind nginx, a steady client got 12.8 of 40.4 MB.

**Cause.** Only its maker served an MP4, so its URL had to name that relay, and the page dropped the name. nginx reads ahead into a file and then waits for its client, and a relay ended a connection that had made no progress for two minutes.

**Fix.** The URL begins as all links do, and names its maker in `?relay=`. Any other relay passes the request on, with its range and without a token. A redirect would not do, since a relay behind a proxy may have no address of its own. What it costs: such a file crosses two relays.

A download tells nginx not to read ahead. For other proxies, a connection that has shown a good secret may make no progress for two hours.

**Tests.** `an_mp4_follows_the_links_url_and_every_relay_serves_it` and `a_download_outlasts_a_proxy_that_has_read_ahead_but_not_for_ever`.
