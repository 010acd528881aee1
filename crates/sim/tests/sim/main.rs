mod decoders;
mod wal;
