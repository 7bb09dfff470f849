# Relays dropped frames that were in one relay's private folder

Reports: archive-1.

Each of three relays had a private folder as its archive, as when a share is not mounted. One uploaded, all three dropped, and the loss of that one lost all 270 saved frames.

Holders dropped on a peer's word, and nothing showed that their archives were the same.

Now the manifest's word only spares a holder the upload. Before it drops a frame it lists its own archive, and uploads what is not there. Each relay also signs in at its archive, and
relies on a folder only once every member has, or on a bucket once two have. Otherwise it copies, keeps, and reports the archive as failing. A listing through a relay that is alone at its archive says that takes may be missing.
We did not put the archive's identity into the manifest: two copies of an archive have the same one, as during a move, and only looking tells them apart.

It costs each holder two listings and a small read for each stretch, and each relay a read and a listing every 10 s (every second, in a folder). A member that never signs in
keeps all relays from dropping frames, until it is taken off the list or `--trust-archive-disk` is given.

Tests: `relays_whose_folders_are_not_shared_keep_their_replicas_and_say_so` and `a_relay_does_not_drop_on_the_word_of_one_with_a_copy_of_its_archive`, in `crates/recorder/tests/recording/doubt.rs`.
