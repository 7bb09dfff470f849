# The cluster's id

A relay believed its folder whichever cluster had written it, so [an import replaced calls](bugs/import-replaced-calls.md).
The options were weighed by reasoning, and only the last was built.

- **The epoch** changes at each rebuild, so a relay that was down would take its own folder for foreign.
- **The keys** are shared when one cluster replaces another.
- **One id that yields** to the first old folder would make foreign the folders that were stamped meanwhile.
- **A set of random ids,** in the catalog and in each folder, needs no yielding: they are joined. A folder of 979a6056 brings its last epoch as its id.

Ids alone cannot tell an import from a lost catalog that new relays have already used. So the stamp also names the catalog's address.
At the same address the catalog was replaced, and the relay stops if both have calls. Under a new relay's id, the folder is an import.
Another address first counted as an import too, which [misjudged a move](bugs/own-folders-were-set-aside.md). It now does only if the catalog is older than the folder's cluster. Otherwise the relay stops, and the operator decides.
Asking whether both clusters ever ran at once would stop fewer imports, but misjudges a move whose new relays start early.

It costs one read of the catalog a second for each node. While the catalog is down a start takes 0.5 s longer, or 4 s after a move or an upgrade.
