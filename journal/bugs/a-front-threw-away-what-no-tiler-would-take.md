# A front threw away what no tiler would take

**Found by.** An independent test of the clients (clients-39).

**How it showed.** A tiler hung, and the call was closed or its key replaced. The 150 pictures that only the front had were lost unnamed.

**Cause.** The front dropped its copy when the key no longer held, or when every tiler refused it.

**Fix.** It puts that copy into its own spool, which records it as after a crash. Without a spool it logs the loss.

**Test.** `a_front_records_what_it_holds_when_the_key_is_replaced_between_two_tilers`.

**Cost.** A front encodes those seconds even if it has `--cores 0`.
