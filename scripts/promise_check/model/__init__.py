"""The checker's own model of documents, consent and satisfiability."""
