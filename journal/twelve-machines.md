# The fast freeze on separate machines

**Question.** On one machine, all workers share one disk and a loopback network. Does the freeze stay fast on separate machines under the nightly's load per machine,
where the cut backup had competed with artifacts, and what have the changes to transfers done to the build's time? Twelve worker machines show that load.
