export = { performance: engine.performance };
