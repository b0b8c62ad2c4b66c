export = engine.console;
