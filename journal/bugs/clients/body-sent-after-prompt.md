# A command sent its body to a false server after a prompt

Found by a model.

**Symptom.** Another program took the agent's port while `apply --url` asked for confirmation, and received the
document.

**Cause.** The server was verified only before the prompt.

**Fix.** A read precedes each write, and the what-if that follows a prompt.

**Cost.** One small request for each write of a command.

**Test.** In `tests/product/test_failed_requests.py`: `test_command_verifies_the_server_between_a_prompt_and_a_body`.
