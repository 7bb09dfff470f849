# Tiles exceeded a small budget by up to a half

**Found by.** An independent test of access (doors-10).

**How it showed.** With a fixed camera, budgets of 0.42 to 0.46 Mbit/s gave 0.55 to 0.69, of which the base alone fitted.

**Cause.** A budget was raised to what admission reserves, which for large keyframes is well over the base's rate. Tiles of any level then filled it.

**Fix.** With `--floor base` it is not raised, since a feed sends the base whatever its budget. With `--floor low` it is, and the feed is then given only the low level. A replay, whose base does wait for its budget, then gets no tiles.

**Cost.** A budget just under the reservation loses the higher levels, even at moments when they would fit.

**Test.** `of_all_tiles_only_the_low_ones_of_the_floor_go_beyond_a_budget` in `relay/tests/cluster/budgets.rs`.
