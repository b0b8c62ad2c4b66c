export = { setLines: engine.setLines };
