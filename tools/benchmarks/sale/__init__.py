"""The scenarios of bench/sale. Each module has run_scenario(options) -> Results."""
