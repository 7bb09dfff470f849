# `serve` passed half a visit for the whole

Reports: found by a tester of the clients.

`serve` had lost its data folder, and the archive's manifests of a visit's first take were damaged. The page listed the second take as the whole visit, its MP4 was `ready`, and `DELETE` answered 204 and left the first take's frames.

The listing knew of the damage, but only `may_be_short` told, which the page never read. The export names its takes with `--take`, which turns the command's own check off.

Each recording now carries the doubt: the archive is down, or has a damaged take of its call. It is then not `whole`, an export is refused with the reason, and `DELETE` erases what it can and then answers 503. The page shows `may_be_short`.

**Cost:** nothing shows which visit a damaged take is of, for its number is only a camera's date. So one holds up the MP4s and the expiry of all its call's visits, until it is removed with `recording delete --take`. `recording export --take` still reads them.
No MP4 is made while the archive is down.

Tests: `a_visit_that_a_damaged_take_may_be_part_of_is_neither_exported_nor_deleted_as_if_whole`, and "the owner is told when recordings may be missing, even if none is listed".
`a_data_folder_from_before_archives_had_identities_is_listed_and_exported` expected just this bug, an MP4 beside a damaged take of the same call. Its damaged take is now another call's.
