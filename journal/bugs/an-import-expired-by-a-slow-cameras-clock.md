# An import expired by a camera's clock that was behind

**Found by.** A reading of the code.

**How it showed.** A recording was dated by its first take's number, which is its camera's clock. If that was ten days behind, the import expired ten days early.

**Cause.** The file also has the date that relays gave the take, which was used only for the time between takes.

**Fix.** That date is taken if it is over a minute later than the number. A later date can only keep a recording for longer. Imports that have been made keep their dates.

**What it costs.** P455 counts from the date of the number, and now gives way where relays know better. The script of takes-9 ages its take by setting back only the camera's clock, so it shows its bug again.
A copy that sets back the relays' clocks too fails on a322ce73, and passes now.

**Test.** `a_take_whose_cameras_clock_was_behind_is_dated_as_its_relays_had_it`.
