# Taking starved relays out of reads and saves
