# The cost of a byte

## The question for two machines

On the fleet, a third of the leader's time is in the operating system, the overlay network and the hypervisor. Does that cost follow the bytes or the packets, does the
congestion control change it, and how much of it is the disk? One machine cannot show that, because it has neither the overlay nor a hypervisor's share of the time.
