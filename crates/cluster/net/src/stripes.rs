//! One ordered byte stream, dealt in turn over several TLS connections.
//!
//! A WAN often caps each TCP connection far below the link. Both ends move to the next connection
//! after the same number of bytes, so order needs no sequence numbers. Nothing here waits.

use std::collections::VecDeque;
use std::io::{BufRead, ErrorKind, IoSlice, Write};
use std::net::TcpStream;
use std::sync::Arc;

use reactors::{Seat, Watched};

use crate::backlog::wake_reader_at;
use crate::frame::Frame;
use crate::link::{SOCKET_CALL_BYTES, Stream};
use crate::loss::{Flow, LossMonitor};
use crate::read_ahead::ReadAhead;
use crate::{Error, Result};

/// Small beside a socket's buffer, and a whole number of TLS records.
const STRIPE_BYTES: usize = 256 << 10;

/// A stream that joins has stripes of this part of what it has carried. They grow about as fast as
/// TCP's window does, so it does not hold up the others.
const STRIPES_PER_WINDOW: usize = 16;
const STRIPE_BYTES_MIN: usize = 2 << 10;

pub struct Stripes {
    connections: Vec<Connection>,
    reading: Cursor,
    writing: Cursor,
    /// Frames that are not yet wholly encrypted, and how much of the first one is.
    pub outgoing: VecDeque<Frame>,
    sealed_bytes: usize,
    /// The width from the end of those frames on.
    next_width: Option<usize>,
    /// Whether a socket has had no room for all of a stripe.
    has_unsent: bool,
}

struct Connection {
    socket: Arc<Watched>,
    ahead: ReadAhead,
    /// It holds at most one stripe that the socket has not taken.
    tls: rustls::Connection,
    /// How much rustls has decrypted and still holds, and whether the peer said that no more follows.
    plaintext_bytes: usize,
    has_ended: bool,
    monitor: LossMonitor,
}

struct Cursor {
    /// The size of the next stripe, for each stream in use. Those are always the first ones.
    stripe_bytes: Vec<usize>,
    stream: usize,
    bytes_left: usize,
}

impl Stripes {
    /// Both ends must list the streams in the same order.
    pub fn new(streams: Vec<Stream>, seat: &Seat) -> Result<Self> {
        let [reading, writing] = [streams.len(); 2].map(Cursor::new);
        let connections = streams.into_iter().map(|it| Connection::new(it, seat));
        let (outgoing, sealed_bytes, next_width, has_unsent) = Default::default();
        let connections = connections.collect::<Result<_>>()?;
        Ok(Self { connections, reading, writing, outgoing, sealed_bytes, next_width, has_unsent })
    }

    /// It is not used before a change of width says so.
    pub fn append(&mut self, stream: Stream, seat: &Seat) -> Result<()> {
        self.connections.push(Connection::new(stream, seat)?);
        Ok(())
    }

    /// Call it at the same byte as [`Self::write_next_to`]. The `count` is the peer's word.
    pub fn read_next_from(&mut self, count: usize) -> Result<()> {
        if !(1..=self.connections.len()).contains(&count) {
            return Err(wire::Malformed.into());
        }
        self.reading.resize(count);
        Ok(())
    }

    /// What follows the frames that are now outgoing is dealt over the first `count` streams.
    /// Add no frame until those have gone.
    pub fn write_next_to(&mut self, count: usize) {
        assert!((1..=self.connections.len()).contains(&count));
        self.next_width = Some(count);
    }

    /// Whether the sockets give a turn only for a whole system call's worth of bytes, or for any.
    pub fn set_resting(&self, is_resting: bool) -> Result<()> {
        let bytes = if is_resting { SOCKET_CALL_BYTES } else { 1 };
        Ok(self.sockets().try_for_each(|socket| wake_reader_at(socket, bytes))?)
    }

    /// Resting sockets may hold bytes that they have not told of.
    pub fn assume_input(&self) {
        self.connections.iter().for_each(|it| it.socket.assume_readable());
    }

    pub fn has_input(&self) -> bool {
        let it = &self.connections[self.reading.stream];
        it.plaintext_bytes > 0 || it.has_ended || !it.ahead.is_empty() || it.socket.is_readable()
    }

    /// Offers the next plaintext to `take`, which returns how much it has used. If there is none,
    /// this decrypts up to a record's worth of input instead. Returns whether it read the socket.
    pub fn read(&mut self, take: impl FnOnce(&[u8]) -> Result<usize>) -> Result<bool> {
        let connection = &mut self.connections[self.reading.stream];
        if connection.plaintext_bytes == 0 {
            return connection.decrypt();
        }
        let mut reader = connection.tls.reader();
        let bytes = reader.fill_buf()?;
        let taken = take(&bytes[..bytes.len().min(self.reading.bytes_left)])?;
        reader.consume(taken);
        connection.plaintext_bytes -= taken;
        self.reading.advance(taken);
        Ok(false)
    }

    /// Offers the sockets what they had no room for. The peer may be waiting for any of them.
    pub fn flush(&mut self) -> Result<()> {
        if std::mem::take(&mut self.has_unsent) {
            for connection in &mut self.connections {
                self.has_unsent |= !connection.flush()?;
            }
        }
        Ok(())
    }

    /// Encrypts and sends up to a stripe of the outgoing frames. False if its stream has no room.
    pub fn write(&mut self) -> Result<bool> {
        let connection = &mut self.connections[self.writing.stream];
        if self.has_unsent && connection.tls.wants_write() {
            return Ok(false);
        }
        let (mut skip, mut room) = (self.sealed_bytes, self.writing.bytes_left);
        let mut slices = Vec::new();
        for piece in self.outgoing.iter().flat_map(Frame::pieces) {
            let rest = piece.get(skip..).unwrap_or_default();
            skip = skip.saturating_sub(piece.len());
            slices.extend((!rest.is_empty()).then(|| IoSlice::new(&rest[..rest.len().min(room)])));
            room = room.saturating_sub(rest.len());
            if room == 0 {
                break;
            }
        }
        // rustls takes less only when it refuses to encrypt any more.
        let bytes = self.writing.bytes_left - room;
        if connection.tls.writer().write_vectored(&slices)? < bytes {
            return Err(Error::Closed);
        }
        self.has_unsent |= !connection.flush()?;
        self.writing.advance(bytes);
        self.sealed_bytes += bytes;
        while let Some(frame) = self.outgoing.pop_front_if(|it| it.bytes() <= self.sealed_bytes) {
            self.sealed_bytes -= frame.bytes();
        }
        if let Some(count) = self.next_width.take_if(|_| self.outgoing.is_empty()) {
            self.writing.resize(count);
        }
        Ok(true)
    }

    pub fn sockets(&self) -> impl ExactSizeIterator<Item = &TcpStream> {
        self.connections.iter().map(|it| it.socket.tcp())
    }

    /// A socket that has failed is left out, and is for reading and writing to report.
    pub fn sample(&mut self) -> Vec<Flow> {
        self.connections.iter_mut().flat_map(|it| it.monitor.flow(it.socket.tcp())).collect()
    }
}

impl Connection {
    fn new(stream: Stream, seat: &Seat) -> Result<Self> {
        let (socket, mut tls): (_, rustls::Connection) = match stream {
            Stream::Client(it) => {
                let (socket, tls) = it.into_inner();
                (socket, tls.into())
            }
            Stream::Server(it) => {
                let (socket, tls) = it.into_inner();
                (socket, tls.into())
            }
        };
        tls.set_buffer_limit(None);
        let ((tcp, ahead), monitor) = (socket.0.into_parts()?, LossMonitor::default());
        let socket = seat.watch(tcp)?;
        let mut own = Self { socket, ahead, tls, plaintext_bytes: 0, has_ended: false, monitor };
        own.process_records().map(|()| own)
    }

    fn decrypt(&mut self) -> Result<bool> {
        if self.has_ended {
            return Err(Error::Closed);
        }
        let must_read = self.ahead.is_empty();
        if must_read {
            let mut read = Ok(0);
            self.ahead.fill(SOCKET_CALL_BYTES, |room| {
                read = self.socket.read(room);
                *read.as_ref().unwrap_or(&0)
            });
            match read {
                Ok(0) => return Err(Error::Closed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                read => _ = read?,
            }
        }
        self.tls.read_tls(&mut self.ahead)?;
        self.process_records()?;
        Ok(must_read)
    }

    fn process_records(&mut self) -> Result<()> {
        // As an error of the socket, like any other way in which the peer may break off.
        let state = self.tls.process_new_packets().map_err(std::io::Error::other)?;
        self.plaintext_bytes = state.plaintext_bytes_to_read();
        self.has_ended = state.peer_has_closed();
        Ok(())
    }

    /// Returns whether the socket has taken all.
    fn flush(&mut self) -> Result<bool> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket.tcp()) {
                Ok(0) => return Err(Error::Closed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                written => _ = written?,
            }
        }
        Ok(true)
    }
}

impl Cursor {
    fn new(width: usize) -> Self {
        Self { stripe_bytes: vec![STRIPE_BYTES; width], stream: 0, bytes_left: STRIPE_BYTES }
    }

    fn resize(&mut self, width: usize) {
        self.stripe_bytes.resize(width, STRIPE_BYTES_MIN);
        (self.stream, self.bytes_left) = (0, STRIPE_BYTES);
    }

    fn advance(&mut self, bytes: usize) {
        // A single stream has no boundaries at which a write would have to be cut in two.
        if self.stripe_bytes.len() == 1 {
            return;
        }
        self.bytes_left -= bytes;
        if self.bytes_left == 0 {
            let last = &mut self.stripe_bytes[self.stream];
            *last = STRIPE_BYTES.min(*last + *last / STRIPES_PER_WINDOW);
            self.stream = (self.stream + 1) % self.stripe_bytes.len();
            self.bytes_left = self.stripe_bytes[self.stream];
        }
    }
}
