# A call of many short takes could not be fetched from the archive

Reports: archive-19.

Of 80 takes in a healthy archive, 16 were "out of reach". A relay kept each take's reader for 5 s, and answered `missing` once it had 32.

Now further reads wait their turn, and idle readers make way for them within 50 ms.

Test: `reads_of_more_takes_than_there_are_readers_wait_their_turn`, in `crates/storage/src/recording/archive/tests.rs`.
