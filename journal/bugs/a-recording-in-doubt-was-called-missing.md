# Sharing and downloading called a recording missing that was only in doubt

**Found by.** An independent audit's reading of the code.

**How it showed.** A link to a recording that a listing in doubt lacked got 404. So did a download at a relay that did not know the MP4's maker yet. A back end does not repeat such a request.

**Cause.** Exports and deletions looked at the listing's doubt, and sharing did not. A download took a relay that is not in the member list for gone.

**Fix.** Both answer 503. **Cost.** So does the URL of an MP4 whose relay has gone for good.

**Test.** `a_data_folder_from_before_archives_had_identities_is_listed_and_exported`, `an_mp4_follows_the_links_url_and_every_relay_serves_it`.
