export = {
  arch: () => "x64",
  availableParallelism: () => 1,
  endianness: () => "LE",
  homedir: () => "/",
  hostname: () => "localhost",
  platform: () => "linux",
  release: () => "",
  tmpdir: () => "/tmp",
  type: () => "Linux",
  // Node gives these where it cannot tell.
  cpus: () => [],
  networkInterfaces: () => ({}),
};
