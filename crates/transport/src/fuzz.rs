//! The entry points of the fuzz targets `transport` and `multiplexer`.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use snow::StatelessTransportState;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{
    MAX_FRAME_PAYLOAD_BYTES, MessageDecoder, Multiplexer, STREAM_WINDOW_BYTES, TAG_BYTES, handshake::create_builder,
};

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

/// Gives each of `parts` to a multiplexer as a frame. No stream may then hold more than its window.
pub fn check_multiplexer(parts: &[&[u8]]) {
    let multiplexer = Arc::<Multiplexer>::default();
    let mut streams = vec![multiplexer.open_stream(b"request")];
    _ = parts.iter().try_for_each(|part| multiplexer.handle_frame(part).map(|stream| streams.extend(stream)));
    for stream in &mut streams {
        let (mut storage, mut context) = (vec![0; STREAM_WINDOW_BYTES + 1], Context::from_waker(Waker::noop()));
        let mut buffer = ReadBuf::new(&mut storage);
        _ = Pin::new(&mut *stream).poll_read(&mut context, &mut buffer);
        assert!(buffer.remaining() > 0);
        assert!(
            !matches!(Pin::new(stream).poll_write(&mut context, &storage), Poll::Ready(Ok(length)) if length > STREAM_WINDOW_BYTES)
        );
    }
}
