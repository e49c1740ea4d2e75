"""The commands of an operator. All but `validate` are clients of its local agent."""
