#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    sablewire_sim::fuzz::check_wire_decoder(bytes);
});
