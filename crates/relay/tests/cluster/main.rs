//! Cameras, relays and viewers together, on a perfect network with a fixed delay.
//!
//! These tell the stories one at a time. `panorelay chaos` mixes them, on imperfect links.

mod absences;
mod assignments;
mod browsers;
mod calendars;
mod calls;
mod catalog;
mod cpu;
mod cuts;
mod decisions;
mod entrances;
mod gaps;
mod hidden;
mod hoards;
mod honest_takes;
mod hostile;
mod hostile_cameras;
mod keys;
mod knocks;
mod late_decisions;
mod later_calls;
mod locks;
mod meters;
mod orders;
mod outages;
mod refusals;
mod returns;
mod room;
mod runs;
mod rushes;
mod seats;
mod shares;
mod slow_calendars;
mod spares;
mod stale_homes;
mod stale_lists;
mod status;
mod tickets;
mod tours;
mod tree_rooms;
mod trees;
mod weeks;
mod work;
mod world;
