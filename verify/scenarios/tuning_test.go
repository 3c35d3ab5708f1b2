package scenarios

var smallQueues, slowCatchUp map[string]any
