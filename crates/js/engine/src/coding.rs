//! Compression, in steps of bounded size.

use std::io::Write;

use brotli::enc::StandardAlloc;
use brotli::{BrotliDecompressStream, BrotliResult, BrotliState, CompressorWriter};
use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};
use rquickjs::convert::List;

use crate::values::{Bytes, Closure, OrThrow, Result, closure, export};

const STEP_BYTES: usize = 64 << 10;
const WINDOW_BITS: u8 = 15;

export!(
    brotli_packer(quality, window_bits),
    coder(format, packs),
    crc32(data, start),
    packer(format, level)
);

enum Coder {
    Deflate(Compress),
    Inflate(Decompress),
    Brotli(Box<BrotliState<StandardAlloc, StandardAlloc, StandardAlloc>>),
}

fn coder(format: String, packs: bool) -> Result<Closure> {
    let mut coder = Coder::new(&format, packs, Compression::default())?;
    let flush = |is_last| if is_last { FlushCompress::Finish } else { FlushCompress::None };
    Ok(closure!(move |input: Bytes, is_last| OrThrow(coder.step(&input, flush(is_last)))))
}

/// Its level and the second argument of its steps are zlib's numbers.
fn packer(format: String, level: i32) -> Result<Closure> {
    let level = level.try_into().map_or_else(|_| Compression::default(), Compression::new);
    let mut coder = Coder::new(&format, true, level)?;
    let flush = |number: u8| match number {
        0 => FlushCompress::None,
        3 => FlushCompress::Full,
        4 => FlushCompress::Finish,
        _ => FlushCompress::Sync,
    };
    Ok(closure!(move |input: Bytes, number| OrThrow(coder.step(&input, flush(number)))))
}

/// Likewise, with Brotli's numbers. Each step takes all its input.
fn brotli_packer(quality: u32, window_bits: u32) -> Result<Closure> {
    const FLUSH: u8 = 1;
    const FINISH: u8 = 2;
    let mut packer = Some(CompressorWriter::new(Vec::new(), STEP_BYTES, quality, window_bits));
    let (mut has_news, mut step) = (false, move |input: &[u8], flushes: bool, ends: bool| {
        let mut writer = packer.take().ok_or("it has ended")?;
        writer.write_all(input)?;
        if ends {
            return Ok(writer.into_inner());
        }
        if flushes {
            writer.flush()?;
        }
        Result::Ok(std::mem::take(packer.insert(writer).get_mut()))
    });
    Ok(closure!(move |input: Bytes, number: u8| {
        has_news |= !input.is_empty();
        let flushes = number == FLUSH && std::mem::take(&mut has_news);
        let made = step(&input, flushes, number == FINISH);
        OrThrow(made.map(|it| List((input.len(), Bytes(it), number == FINISH))))
    }))
}

fn crc32(data: Bytes, start: u32) -> Result<u32> {
    let mut hasher = crc32fast::Hasher::new_with_initial(start);
    hasher.update(&data);
    Ok(hasher.finalize())
}

impl Coder {
    fn new(format: &str, packs: bool, level: Compression) -> Result<Coder> {
        let heap = StandardAlloc::default();
        Ok(match (format, packs) {
            ("gzip", true) => Coder::Deflate(Compress::new_gzip(level, WINDOW_BITS)),
            ("gzip", false) => Coder::Inflate(Decompress::new_gzip(WINDOW_BITS)),
            ("deflate" | "deflate-raw", true) => {
                Coder::Deflate(Compress::new(level, format == "deflate"))
            }
            ("deflate" | "deflate-raw", false) => {
                Coder::Inflate(Decompress::new(format == "deflate"))
            }
            ("brotli", false) => Coder::Brotli(Box::new(BrotliState::new_strict(heap, heap, heap))),
            _ => Err(format!("the format {format} is not supported"))?,
        })
    }

    /// How much of the input it took, what it made, and whether the packed data has ended.
    fn step(&mut self, input: &[u8], flush: FlushCompress) -> Result<List<(u64, Bytes, bool)>> {
        let mut output = Vec::with_capacity(STEP_BYTES);
        let (taken, has_ended) = match self {
            Coder::Deflate(coder) => {
                let before = coder.total_in();
                let status = coder.compress_vec(input, &mut output, flush)?;
                (coder.total_in() - before, status == Status::StreamEnd)
            }
            Coder::Inflate(coder) => {
                let before = coder.total_in();
                let status = coder.decompress_vec(input, &mut output, FlushDecompress::None)?;
                (coder.total_in() - before, status == Status::StreamEnd)
            }
            Coder::Brotli(state) => {
                output.resize(STEP_BYTES, 0);
                let (mut left, mut room, mut taken, mut made) = (input.len(), STEP_BYTES, 0, 0);
                let result = BrotliDecompressStream(
                    &mut left,
                    &mut taken,
                    input,
                    &mut room,
                    &mut made,
                    &mut output,
                    &mut 0,
                    state,
                );
                output.truncate(made);
                if matches!(result, BrotliResult::ResultFailure) {
                    Err("the data is not valid Brotli")?;
                }
                (taken as u64, matches!(result, BrotliResult::ResultSuccess))
            }
        };
        Ok(List((taken, Bytes(output), has_ended)))
    }
}
