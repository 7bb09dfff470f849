# One packet ended segmentation offload

Reports: relay-13.

**How it showed.** After one packet from port 0, a shard took up to twice the CPU until the relay restarted.

**Cause.** The answer failed with `EINVAL`, which quinn-udp takes to mean that the card has no offload.

**Fix.** The socket keeps its own figure. It gives offload up, with a warning, only if packets that failed together can be sent one by one. That
holds for any address that the kernel refuses. Packets from port 0 are ignored too.

**Test.** `an_address_that_the_kernel_refuses_does_not_end_segmentation_offload`.
