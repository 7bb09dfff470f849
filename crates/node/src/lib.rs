//! Runs the core on real sockets, clocks and disks.
