//! The entry point of the fuzz target `transport`.

use std::sync::Arc;

use snow::StatelessTransportState;

use crate::{MAX_FRAME_PAYLOAD_BYTES, MessageDecoder, TAG_BYTES, handshake::create_builder};

const MAX_MESSAGE_BYTES: usize = 1000;

/// Decodes `parts` as ciphertext, and as the plaintexts of consecutive frames.
pub fn check_decoder(parts: &[&[u8]]) {
    let [sender, receiver] = create_ciphers().expect("a local handshake succeeds").map(Arc::new);
    let mut decoder = MessageDecoder::new(Arc::clone(&receiver), 0, MAX_MESSAGE_BYTES);
    _ = parts.iter().try_for_each(|part| decoder.push_ciphertext(part));
    assert!(decoder.plaintext.is_empty(), "an unauthenticated frame has plaintext");

    let (mut decoder, mut decoded_bytes) = (MessageDecoder::new(receiver, 0, MAX_MESSAGE_BYTES), Vec::new());
    for (plaintext, nonce) in parts.iter().flat_map(|part| part.chunks(MAX_FRAME_PAYLOAD_BYTES)).zip(0..) {
        let mut frame = vec![0; plaintext.len() + TAG_BYTES];
        sender.write_message(nonce, plaintext, &mut frame).expect("frame has room for the tag");
        for chunk in [&(frame.len() as u16).to_be_bytes(), &frame[..]].concat().chunks(parts[0].len() + 1) {
            decoder.push_ciphertext(chunk).expect("the frame is authentic");
        }
        while let Ok(Some(message)) = decoder.pop_message() {
            assert!(message.len() <= MAX_MESSAGE_BYTES);
            decoded_bytes.extend((message.len() as u32).to_be_bytes().iter().chain(message));
        }
    }
    assert!(parts.concat().starts_with(&decoded_bytes));
}

fn create_ciphers() -> Result<[StatelessTransportState; 2], snow::Error> {
    let (mut initiator, mut responder) = (create_builder()?.build_initiator()?, create_builder()?.build_responder()?);
    let mut message = [0; 128];
    let length = initiator.write_message(&[], &mut message)?;
    responder.read_message(&message[..length], &mut [])?;
    let length = responder.write_message(&[], &mut message)?;
    initiator.read_message(&message[..length], &mut [0; TAG_BYTES])?;
    Ok([initiator.into_stateless_transport_mode()?, responder.into_stateless_transport_mode()?])
}
