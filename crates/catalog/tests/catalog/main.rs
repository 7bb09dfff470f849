//! Real catalogs on a store in memory, in virtual time.

mod auditing;
mod cluster;
mod draining;
mod exploring;
mod founding;
mod known_losses;
mod load;
mod marking;
mod rebuilding;
mod relay;
mod saving;
