package consent

// TurnUpdateCount consecutive fedfencev1.TurnUpdate messages restate all of a study's turn counts.
const TurnUpdateCount = 32
