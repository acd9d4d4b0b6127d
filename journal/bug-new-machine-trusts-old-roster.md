# A new machine trusts the roster of its configuration (open)

The first relay of a network that began with one relay loses its disk and run file while the others are down. It calls feeds
current without their posts. Its files and messages equal those of its first start, which must become current.

`a_first_relay_on_a_new_machine_hides_no_post` is the expected failure.
