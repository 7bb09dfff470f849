# A camera could not end a sealed take

**Found by.** An independent test of the recording core (saved-14, saved-16).

**How it showed.** A take that its camera had ended from the spool could not be read from the archive alone, nor at all after a rebuild.

**Cause.** An end that equalled the presumed one stayed presumed. Such an end is believed only with a rank, which a take from a spool lacked.

**Fix.** A manifest says that its camera has confirmed the end, and the archive is given that. Every take gets a rank.

**Test.** `a_camera_can_end_its_take_just_where_relays_had_presumed`, `a_take_from_a_spool_comes_after_the_one_that_it_names_whichever_arrives_first`.
