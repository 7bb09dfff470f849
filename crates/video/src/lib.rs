//! Real pictures to units and back.
