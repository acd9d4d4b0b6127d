//! Post format, signatures, graph index, authorization and display order, without I/O.
